//! Promise 20: what any majority's word on a write's holds would put into its receipt is true.

use std::collections::BTreeMap;

use inforce_protocol::node::{Closed, Closings};
use inforce_protocol::{AgentId, Moment, NodeHolds, NodeName, Position, Stint, Token};

use super::{Verdict, require};
use crate::clock::{Time, ms};
use crate::log::{Entry, Log};
use crate::party::{NodeId, ServerId};
use crate::tally::{Count, Tally};

/// No first attempt of a write waits for longer, and no tally is repeated for much longer.
const JUDGED_FOR: Time = ms(8_000);

/// One hold, as it really is.
struct Hold {
    agent: AgentId,
    is_closed: bool,
    /// It was revoked for want of a lease, before any write took it away.
    has_lapsed: bool,
    /// Its session has ended after that, still before the write.
    has_ended: bool,
}

/// Hears each node's word at once, and knows every hold.
#[derive(Default)]
pub(crate) struct HoldsJudge {
    /// Whether the scene has holds. Its links then keep their order, as real ones do.
    pub(crate) is_on: bool,
    /// By the write that takes them away.
    holds: BTreeMap<Position, Vec<Hold>>,
    /// When that was first in force.
    in_force_at: BTreeMap<Position, Time>,
    /// For each agent, when applications that hear no more from it end their sessions.
    silent_by: Vec<Time>,
    /// Each server's latest.
    agents: BTreeMap<usize, AgentId>,
    closings: Closings,
    vouched: [Position; NodeId::COUNT],
}

/// A hold's write, and its place among that write's.
pub(crate) type HoldId = (Position, usize);

impl HoldsJudge {
    /// A new agent of `server`, and the one before it.
    pub(crate) fn new_agent(&mut self, server: ServerId) -> (AgentId, Option<AgentId>) {
        let agent = AgentId(self.silent_by.len() as u64);
        self.silent_by.push(Time::ZERO);
        (agent, self.agents.insert(server.0, agent))
    }

    pub(crate) fn covered(&mut self, agent: AgentId, silent_by: Time) {
        self.silent_by[agent.0 as usize] = silent_by;
    }

    pub(crate) fn taken(&mut self, agent: AgentId, write: Position) -> HoldId {
        let holds = self.holds.entry(write).or_default();
        holds.push(Hold { agent, is_closed: false, has_lapsed: false, has_ended: false });
        (write, holds.len() - 1)
    }

    pub(crate) fn closed(&mut self, (write, nth): HoldId) {
        self.holds.entry(write).or_default()[nth].is_closed = true;
    }

    pub(crate) fn lapsed(&mut self, (write, nth): HoldId) {
        self.holds.entry(write).or_default()[nth].has_lapsed = true;
    }

    pub(crate) fn ended(&mut self, (write, nth): HoldId) {
        self.holds.entry(write).or_default()[nth].has_ended = true;
    }

    pub(crate) fn node_started(&mut self, node: NodeId) {
        self.closings.start_over(node.name());
        self.vouched[node.0] = Position::ZERO;
    }

    pub(crate) fn hear(&mut self, node: NodeId, news: &NodeHolds) {
        self.closings.hear(Moment::ZERO, node.name(), news);
    }

    /// `node` has `vouched` this far, and may have had news. Judges the receipt that each majority gives.
    pub(crate) fn check(
        &mut self,
        now: Time,
        log: &Log,
        (node, vouched): (NodeId, Position),
        tally: &mut Tally,
    ) -> Verdict {
        self.vouched[node.0] = vouched;
        for (&write, holds) in self.holds.range(..=vouched) {
            if self.in_force_at.get(&write).is_some_and(|&at| now > at + JUDGED_FOR) {
                continue;
            }
            let roster = &log.at(write.previous()).roster;
            let all = roster.iter().fold(0u32, |set, node| set | 1 << node.0);
            let is_majority = |set: &u32| set.count_ones() as usize > roster.len() / 2;
            for nodes in (1..=all).filter(|set| set & !all == 0).filter(is_majority) {
                let Some(receipt) = self.receipt(log.at(write), write, nodes) else { continue };
                self.in_force_at.entry(write).or_insert(now);
                let closed = holds.iter().filter(|hold| hold.is_closed).count();
                require!(
                    receipt.closed as usize <= closed
                        && (receipt.closed + receipt.unconfirmed) as usize <= holds.len(),
                    OpenHold,
                    "the receipt of {write} says {receipt:?}, and {closed} are closed"
                );
                let is_open = |it: &Hold| {
                    !it.is_closed && !it.has_lapsed && now < self.silent_by[it.agent.0 as usize]
                };
                if holds.iter().any(is_open) && !receipt.is_unsure {
                    tally.add(Count::OpenHoldsOnUnheardServers, (receipt.unheard > 0).into());
                    require!(
                        receipt.unconfirmed + receipt.unheard > 0,
                        OpenHold,
                        "nodes {nodes:b} say that all holds of {write} are closed, and one is open"
                    );
                }
                // L8: however long ago it was told, unless its server's next agent has reported.
                let may_be_open = |it: &Hold| {
                    !it.is_closed && !it.has_ended && log.last().stint_of(it.agent) != Stint::LAST
                };
                if holds.iter().any(may_be_open)
                    && !receipt.is_unsure
                    && receipt.unconfirmed + receipt.unheard == 0
                {
                    tally.count(Count::OpenSessionsOnMissingServers);
                    require!(
                        receipt.missing > 0,
                        OpenHold,
                        "nodes {nodes:b} miss no server at {write}, and a session may be open"
                    );
                }
            }
        }
        Ok(())
    }

    /// In a healthy cluster, each of these `writes` has come to count all that it closed.
    pub(crate) fn check_exact(&self, log: &Log, writes: std::ops::Range<Position>) -> Verdict {
        for (&write, holds) in self.holds.range(writes) {
            let closed = holds.iter().filter(|hold| hold.is_closed).count();
            let receipt = self.receipt(log.last(), write, u32::MAX);
            require!(
                receipt.is_some_and(|it| it.closed as usize == closed
                    && !it.is_closing
                    && it.missing == 0),
                Stuck,
                "the receipt of {write} says {receipt:?}, and {closed} are closed"
            );
        }
        Ok(())
    }

    /// What a node that has `applied` this entry makes of the word of these `nodes`.
    fn receipt(&self, applied: &Entry, position: Position, nodes: u32) -> Option<Closed> {
        let vouched = |name: &NodeName| match NodeId::of(*name).0 {
            node if nodes & 1 << node != 0 => self.vouched[node],
            _ => Position::ZERO,
        };
        let write = Token { origin: applied.head.history.origin(), position };
        self.closings.of(Moment::ZERO, write, &applied.rosters, vouched)
    }
}
