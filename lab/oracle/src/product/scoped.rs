//! Scoped copies of the state: a server and a relay that the node feeds, and a server behind that relay.

use anyhow::{Context as _, Result, anyhow};
use inforce_api::{Administration, ScopeSpec};
use inforce_index::{Pinned, Writer};
use inforce_protocol::{Applicant, Head, Incarnation, Member, Origin, Range, ServerScope};
use inforce_rights::Actor;

use super::node::Node;

/// The relay comes before the server that it feeds.
pub(crate) const COPIES: usize = 3;
pub(crate) const RELAY: usize = 1;
pub(crate) const BEHIND_RELAY: usize = 2;

/// A copy is missing while its relay's scope does not cover it.
#[derive(Default)]
pub(crate) struct ScopedCopies(pub(crate) [Option<ScopedCopy>; COPIES]);

pub(crate) struct ScopedCopy {
    head: Head,
    pub(crate) region: Writer,
}

fn member(copy: usize) -> Member {
    let name = format!("copy-{copy}");
    match copy {
        RELAY => Member::Relay(name.parse().expect("it is a name")),
        _ => Member::Server(name.parse().expect("it is a name")),
    }
}

impl Node {
    /// `POST /v1/servers/scopes`, for one of the copies.
    pub(crate) fn set_scope(&mut self, copy: usize, scope: Option<ScopeSpec>) -> Result<()> {
        let (servers, relays) = match member(copy) {
            Member::Server(name) => (vec![name], vec![]),
            Member::Relay(name) => (vec![], vec![name]),
            Member::Node => unreachable!("no copy is a node's"),
        };
        Ok(self.act(Actor::root(), Administration::SetScope { servers, relays, scope })?)
    }
}

impl ScopedCopies {
    /// Passes on the node's next `range`. A copy that is sent none loads afresh.
    pub(super) fn follow(&mut self, node: &Node, range: Range) -> Result<()> {
        let head = node.machine.head();
        let state = node.machine.ledger().pin_index();
        let [direct, relay, behind] = &mut self.0;
        feed(direct, 0, (head, &state), Some(range.clone()))?;
        let passed_on = feed(relay, RELAY, (head, &state), Some(range))?;
        let relay = relay.as_ref().context("a node covers every scope")?;
        feed(behind, BEHIND_RELAY, (&relay.head, &relay.region.pin()), passed_on).map(drop)
    }

    /// Has the first server load at once, so that the next range begins before its position.
    pub(crate) fn load_early(&mut self, node: &Node) -> Result<()> {
        let source = (node.machine.head(), &node.machine.ledger().pin_index());
        feed(&mut self.0[0], 0, source, None).map(drop)
    }

    /// Starts each copy from its own checkpoint.
    pub(super) fn restart(&mut self) -> Result<()> {
        for copy in self.0.iter_mut().flatten() {
            *copy = ScopedCopy::load(copy.head.clone(), &copy.region.pin(), None)?;
        }
        Ok(())
    }
}

/// Returns what the copy was sent of `range`, unless it has loaded a snapshot instead.
fn feed(
    slot: &mut Option<ScopedCopy>,
    nth: usize,
    (head, state): (&Head, &Pinned),
    range: Option<Range>,
) -> Result<Option<Range>> {
    let applicant = Applicant { member: member(nth), is_scoped: false };
    let Some(allotment) = head.membership.scopes.admit(applicant) else {
        *slot = None;
        return Ok(None);
    };
    if let Some((copy, range)) = slot.as_mut().zip(range) {
        let position = copy.head.history.position();
        if position == range.span.upto {
            return Ok(None);
        }
        if let Some(range) = range.narrowed(position, &allotment) {
            copy.head = copy.head.after(&range).map_err(|misfit| anyhow!("{misfit:?}"))?;
            copy.region.apply(&range.clone().into_own_delta(), range.span.upto)?;
            return Ok(Some(range));
        }
    }
    *slot = Some(ScopedCopy::load(head.narrowed(&allotment), state, allotment.scope.as_deref())?);
    Ok(None)
}

impl ScopedCopy {
    fn load(head: Head, state: &Pinned, scope: Option<&ServerScope>) -> Result<Self> {
        let mut snapshot = Vec::new();
        state.write_snapshot_for(scope, &mut snapshot)?;
        let mut region = Writer::create(None, Origin(1), Incarnation([1; 16]))?;
        region.load(&snapshot[..], head.history.position())?;
        Ok(Self { head, region })
    }
}
