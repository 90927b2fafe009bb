//! Finds who added a fact, and when: the newest record that made it true.

use std::collections::HashMap;
use std::time::Instant;

use inforce_api::{FactKind, Link, Paths, Provenance, time};
use inforce_ledger::Fact;
use inforce_protocol::Position;

use crate::bloom::Probe;
use crate::entry::name;
use crate::{ReadError, Reader};

impl Reader {
    /// Says who added each link of `paths`, as far as the trail tells within the time for a reply.
    pub fn attribute(&self, mut paths: Paths) -> Result<Paths, ReadError> {
        let through = paths.explanation.position;
        let started = Instant::now();
        let mut wanted = HashMap::<_, Vec<&mut Option<Provenance>>>::new();
        for Link { fact: kind, names, added, .. } in paths.paths.iter_mut().flatten() {
            let action: &str = if *kind == FactKind::Grant { &names[1] } else { "" };
            let from: &str = &names[0];
            let to: &str = &names[names.len() - 1];
            wanted.entry(Fact { kind: *kind, from, action, to }.owned()).or_default().push(added);
        }
        for meta in self.metas(Position::ZERO, through).rev() {
            if wanted.is_empty() || started.elapsed() > self.time_per_reply {
                break;
            }
            let may_mention = self.filter(meta);
            let may_have_added = |it: &Fact<String>| {
                may_mention(Probe::start(it.kind, &it.from)) && may_mention(Probe::of(&it.to))
            };
            if !wanted.keys().any(may_have_added) {
                continue;
            }
            for linked in self.segment(meta)?.between(Position::ZERO, through).iter().rev() {
                let record = linked.record();
                for (fact, _) in record.effects().filter(|&(_, added)| added) {
                    for added in wanted.remove(&fact.owned()).into_iter().flatten() {
                        *added = Some(Provenance {
                            position: linked.link.position,
                            time: time(linked.link.unix_ms),
                            actor: name(record.request.actor),
                            reason: record.request.reason.and_then(|it| it.parse().ok()),
                        });
                    }
                }
            }
        }
        Ok(paths)
    }
}
