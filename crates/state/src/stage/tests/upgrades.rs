//! The rise of the cluster version, which may come at any point of a job (V1).

use inforce_protocol::Version;

use super::*;
use crate::command::Edition;

fn of_release_0_3() -> Leader {
    Leader { state: State::empty_at(Version::THIRD).unwrap(), ..Leader::new() }
}

fn editions(state: &State) -> [Edition; 3] {
    [state.ledger.edition(), state.latest.edition, state.fork("root", "1").0.ledger.edition()]
}

#[test]
fn the_rules_change_with_the_version_for_forks_and_snapshots_too() {
    let mut leader = of_release_0_3();
    for (version, edition) in [(Version::THIRD, Edition::Third), (Version::FOURTH, Edition::Fourth)]
    {
        leader.log(&Command::Upgrade(version).encode());
        assert_eq!(editions(&leader.state), [edition; 3]);
        leader.given(grants(0..1));
        assert_eq!(editions(&leader.state), [edition; 3]);
        assert_eq!(editions(&leader.restored(None)), [edition; 3]);
    }
}

#[test]
fn a_job_that_the_rise_interrupts_is_planned_again_and_applies() {
    let jobs: [fn() -> Job; 2] = [
        || Job::with_stage(write(grants(10..5_000).chain([of("revoke_all", 1)])), 0),
        || Job::new(write([of("revoke_all", 1)]), 0),
    ];
    for job_of in jobs {
        for entries_before in 0.. {
            let mut leader = of_release_0_3();
            leader.given(grants(0..5));
            let mut job = job_of();
            if (0..entries_before).any(|_| leader.step(&mut job).is_some()) {
                break;
            }
            let (entry, _) = leader.next_of(&mut job).unwrap();
            leader.log(&Command::Upgrade(Version::FOURTH).encode());
            leader.log(&entry);
            assert!(leader.allows(1), "a plan by the old rules was carried out by the new");
            assert_eq!(leader.finish(&mut job), APPLIED);
            assert!(!leader.allows(1) && leader.allows(2));
        }
    }
}
