//! Requests whose receipts are costly: each change meets the same large ward, role or set of teams,
//! which the request may itself take apart.

use inforce_api::{Change, Grant, MAX_ROLE_ACTIONS, Name, WriteRequest};
use inforce_rights::Actor;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};

use crate::runner::Runner;

/// The most grants of a team that a receipt remembers, and so reads no more.
const REMEMBERED: usize = 32;

/// How much the changes of a request share.
#[derive(Clone, Copy, Debug, Default)]
struct Scene {
    /// Under the ward, and above it.
    charts: usize,
    sites: usize,
    /// Of the role.
    actions: usize,
    /// Above each nurse, by way of one group. Each has a few grants on another ward.
    teams: usize,
}

/// One request's revocations, and what it does beside them.
#[derive(Clone, Copy, Debug, Default)]
struct Burst {
    count: usize,
    /// How many different subjects and actions they name. The first action is the role.
    nurses: usize,
    actions: usize,
    empties_ward: bool,
    empties_role: bool,
}

fn name(kind: &str, number: usize) -> Name {
    Name::new(format!("{kind}-{number}")).unwrap()
}

fn send(runner: &mut Runner, what: &str, changes: impl IntoIterator<Item = Change>) {
    let request = WriteRequest::new(changes.into_iter().collect());
    assert!(runner.write(what, &Actor::root(), &request), "{what}");
}

fn define_role(actions: usize) -> Change {
    let actions = (0..actions.min(MAX_ROLE_ACTIONS)).map(|n| name("part", n)).collect();
    Change::DefineRole { role: name("action", 0), actions }
}

impl Scene {
    fn try_with(self, runner: &mut Runner, burst: Burst) {
        let ward = || name("ward", 0);
        let under = |resource, parent| Change::SetParent { resource, parent };
        send(runner, "charts", (0..self.charts).map(|n| under(name("chart", n), ward())));
        send(runner, "sites", (0..self.sites).map(|n| under(ward(), name("site", n))));
        send(runner, "a role", [define_role(self.actions)]);
        let join = |subject, group| Change::Join { subject, group };
        send(runner, "teams", (0..self.teams).map(|n| join(name("staff", 0), name("team", n))));
        send(runner, "nurses", (0..burst.nurses).map(|n| join(name("nurse", n), name("staff", 0))));
        let held = |n| Grant {
            subject: name("team", n / REMEMBERED),
            action: name("held", n),
            resource: name("ward", 1),
        };
        send(runner, "grants", (0..self.teams * REMEMBERED).map(|n| held(n).grant()));

        let revoked = |n| Grant {
            subject: name("nurse", n % burst.nurses),
            action: name("action", n % burst.actions),
            resource: ward(),
        };
        let charts = (0..self.charts).filter(|_| burst.empties_ward);
        let changes = charts
            .map(|n| Change::UnsetParent { resource: name("chart", n), parent: ward() })
            .chain(burst.empties_role.then(|| define_role(0)))
            .chain((0..burst.count).map(|n| revoked(n).revoke()));
        send(runner, &format!("{burst:?} in {self:?}"), changes);
    }
}

/// Sends `requests` bursts of up to `scale` changes, each on a new state.
pub(crate) fn fuzz(seed: u64, requests: usize, scale: usize) {
    let mut random = StdRng::seed_from_u64(seed);
    for _ in 0..requests {
        let most = scale / 2 - 1;
        let mut size = |most: usize| *[1, most.isqrt(), most].choose(&mut random).unwrap();
        let scene = Scene {
            charts: size(most),
            sites: size(most),
            actions: size(most),
            teams: size(scale / REMEMBERED),
        };
        let burst = Burst {
            count: most,
            nurses: size(most),
            actions: size(most),
            empties_ward: random.random(),
            empties_role: random.random(),
        };
        scene.try_with(&mut Runner::new(), burst);
    }
}

const BURST: Burst =
    Burst { count: 20_000, nurses: 1, actions: 1, empties_ward: false, empties_role: false };

#[test]
fn closing_a_ward_passes_over_its_charts_once() {
    let burst = Burst { nurses: BURST.count, empties_ward: true, ..BURST };
    Scene { charts: 20_000, ..Scene::default() }.try_with(&mut Runner::new(), burst);
}

#[test]
fn ending_a_role_passes_over_its_actions_once() {
    let burst = Burst { count: 100_000, empties_role: true, ..BURST };
    Scene { actions: MAX_ROLE_ACTIONS, ..Scene::default() }.try_with(&mut Runner::new(), burst);
}

#[test]
fn revocations_of_many_actions_do_not_each_meet_every_grant_of_the_subjects_teams() {
    let burst = Burst { actions: BURST.count, ..BURST };
    Scene { charts: 1, teams: 30, ..Scene::default() }.try_with(&mut Runner::new(), burst);
}
