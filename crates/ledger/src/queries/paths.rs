//! Enumerates the paths from a check to the grants that reach it. Their number can grow
//! exponentially with nesting, so every part is bounded, and the reply says if a bound was met.

use foldhash::HashMap;
use inforce_api::{FactKind, Grant, Link, MAX_PATHS, Paths};
use inforce_index::{Edge, Id, Space};

use super::upward;
use crate::reads::{edge_of, held_grant};
use crate::{Pin, Triple};

/// The most chains that are followed up from each of a check's three names.
const MAX_CHAINS: usize = 1_000;

/// The most names in a chain.
const MAX_DEPTH: usize = 32;

/// The most edges and pairs of names that one question looks at.
const MAX_STEPS: usize = 1_000_000;

/// A name, and the groups, roles or parents on one way up from it.
type Chain = Vec<Id>;

struct Budget {
    steps: usize,
    truncated: bool,
}

impl Budget {
    fn step(&mut self) -> bool {
        self.steps += 1;
        self.within(self.steps <= MAX_STEPS)
    }

    fn within(&mut self, is_within: bool) -> bool {
        self.truncated |= !is_within;
        is_within
    }
}

impl Pin {
    /// What a check answers at this position, and every path to a grant. Nobody is named as having
    /// added a link: only the audit trail knows.
    pub fn paths(&self, check: &Grant) -> Paths {
        let asked =
            edge_of(self.view(), Triple::new(&check.subject, &check.action, &check.resource));
        let mut budget = Budget { steps: 0, truncated: false };
        let paths = asked.map(|asked| self.find_paths(asked, &mut budget)).unwrap_or_default();
        Paths { explanation: self.explain(check), paths, truncated: budget.truncated }
    }

    fn find_paths(&self, asked: Edge, budget: &mut Budget) -> Vec<Vec<Link>> {
        let mut roles = HashMap::<Id, Vec<Chain>>::default();
        let mut paths = Vec::new();
        for chain in self.chains(Space::Action, asked.action, budget) {
            roles.entry(top(&chain)).or_default().push(chain);
        }
        let all_parents = self.chains(Space::Resource, asked.to, budget);
        for groups in self.chains(Space::Subject, asked.from, budget) {
            for parents in &all_parents {
                let first = Edge::grant(top(&groups), Id(0), top(parents));
                if !budget.step() {
                    return paths;
                }
                for grant in self.view().edges_from(first).take_while(|it| it.to == first.to) {
                    if !budget.step() {
                        return paths;
                    }
                    for roles in roles.get(&grant.action).into_iter().flatten() {
                        if !budget.within(paths.len() < MAX_PATHS) {
                            return paths;
                        }
                        paths.push(self.links(grant, [&groups, roles, parents]));
                    }
                }
            }
        }
        paths
    }

    /// Every chain that starts at `start` and repeats no name, the shortest first.
    fn chains(&self, space: Space, start: Id, budget: &mut Budget) -> Vec<Chain> {
        let mut chains = vec![vec![start]];
        let mut next = 0;
        while let Some(chain) = chains.get(next).cloned() {
            for edge in self.edges(upward(space), top(&chain)).filter(|it| !chain.contains(&it.to))
            {
                if !budget.within(chains.len() < MAX_CHAINS && chain.len() < MAX_DEPTH) {
                    return chains;
                }
                chains.push([&chain[..], &[edge.to]].concat());
            }
            next += 1;
        }
        chains
    }

    fn links(&self, grant: Edge, [groups, roles, parents]: [&Chain; 3]) -> Vec<Link> {
        let links = |fact, space, chain: &Chain| -> Vec<Link> {
            let names = |pair: &[Id]| pair.iter().map(|&id| self.name(space, id)).collect();
            let link = |pair| Link { fact, names: names(pair), expires_at: None, added: None };
            chain.windows(2).map(link).collect()
        };
        let held = held_grant(self.view(), grant);
        let names = vec![held.subject, held.action, held.resource];
        [
            links(FactKind::Membership, Space::Subject, groups),
            vec![Link { fact: FactKind::Grant, names, expires_at: held.expires_at, added: None }],
            links(FactKind::Role, Space::Action, roles),
            links(FactKind::Parent, Space::Resource, parents),
        ]
        .concat()
    }
}

fn top(chain: &[Id]) -> Id {
    chain[chain.len() - 1]
}
