//! A tiny hospital with every kind of change, modelled plainly from what the API documents.
//!
//! It has few names and removes things as often as it adds them. Names therefore keep losing their
//! last mention, and their ids pass to others, in the midst of ranges that overlap.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use inforce_ledger::{Op, Precondition, Request, Triple};

use super::names::{ACTIONS, Grant, Name, RESOURCES, SUBJECTS, questions};
use super::product::{Command, ProductIndex, ProductLedger};
use super::{Answers, Model, encode};
use crate::clock::Time;
use crate::dice::Dice;

/// Pairs of names, each leading to a wider one: its group, its role or its parent.
type Links = BTreeSet<(Name, Name)>;

#[derive(Clone, Default)]
pub(crate) struct Hospital {
    /// With the time at which each expires.
    grants: BTreeMap<Grant, Option<u64>>,
    suspended: BTreeSet<Name>,
    groups: Links,
    roles: Links,
    parents: Links,
    ids_used: usize,
}

impl Model for Hospital {
    type Ledger = ProductLedger;
    type Index = ProductIndex;

    fn write(&mut self, dice: &mut Dice, now: Time) -> Bytes {
        let unix_ms = now.as_millis() as u64;
        if dice.chance(0.1) {
            self.grants.retain(|_, expiry| expiry.is_none_or(|at| unix_ms < at));
            return encode(&Command::Expire { unix_ms });
        }
        // Whether it is a retry or a conflict, a request under a used id changes nothing.
        let id = if dice.chance(0.05) { dice.within(0..self.ids_used + 1) } else { self.ids_used };
        let condition = dice.chance(0.2).then(|| (self.any_grant(dice), dice.chance(0.5)));
        let holds = condition.is_none_or(|(it, exists)| self.grants.contains_key(&it) == exists);

        let mut changed = self.clone();
        let changes = (0..dice.within(0..6)).map(|_| changed.change(dice, unix_ms)).collect();
        if id == self.ids_used {
            if holds {
                *self = changed;
            }
            self.ids_used += 1;
        }
        let condition =
            condition.map(|(grant, exists)| Precondition { grant: triple(grant), exists });
        let id = &id.to_string();
        let preconditions = Vec::from_iter(condition);
        let request = Request { id, actor: "admin", reason: None, preconditions, changes };
        encode(&Command::Write { unix_ms, request })
    }

    fn answers(&self) -> Answers {
        let allowed = questions().enumerate().filter(|&(_, question)| self.allows(question));
        allowed.map(|(bit, _)| 1 << bit).sum()
    }
}

impl Hospital {
    fn allows(&self, (subject, action, resource): Grant) -> bool {
        let subjects = reach(&self.groups, subject);
        let actions = reach(&self.roles, action);
        let resources = reach(&self.parents, resource);
        let reaches = |(s, a, r): &Grant| {
            subjects.contains(s) && actions.contains(a) && resources.contains(r)
        };
        !subjects.iter().any(|it| self.suspended.contains(it)) && self.grants.keys().any(reaches)
    }

    /// Makes one change, and returns it as an op.
    fn change(&mut self, dice: &mut Dice, unix_ms: u64) -> Op<'static> {
        let subject = dice.pick(&SUBJECTS);
        match dice.within(0..16) {
            0..4 => self.grant(dice, unix_ms),
            4..7 => {
                let grant = self.any_grant(dice);
                self.grants.remove(&grant);
                Op::Revoke { grant: triple(grant) }
            }
            7 => {
                self.grants.retain(|&(holder, ..), _| holder != subject);
                if reach(&self.groups, subject).iter().any(|it| self.suspended.contains(it)) {
                    self.suspended.insert(subject);
                }
                self.groups.retain(|&(member, _)| member != subject);
                Op::RevokeAll { subject }
            }
            8 if dice.chance(0.5) && self.suspended.insert(subject) => Op::Suspend { subject },
            8 | 9 => Op::Resume { subject: self.suspended.pop_first().unwrap_or(subject) },
            10 | 11 => match toggle(&mut self.groups, &SUBJECTS, dice) {
                (true, (subject, group)) => Op::Join { subject, group },
                (false, (subject, group)) => Op::Leave { subject, group },
            },
            12 | 13 => match toggle(&mut self.parents, &RESOURCES, dice) {
                (true, (resource, parent)) => Op::SetParent { resource, parent },
                (false, (resource, parent)) => Op::UnsetParent { resource, parent },
            },
            _ => {
                let role = dice.pick(&ACTIONS);
                let count = dice.pick(&[0, 0, 0, 1, 2]);
                let actions: Vec<_> = (0..count).map(|_| dice.pick(&ACTIONS)).collect();
                self.roles.retain(|&(_, wider)| wider != role);
                self.roles.extend(actions.iter().map(|&action| (action, role)));
                Op::DefineRole { role, actions }
            }
        }
    }

    fn grant(&mut self, dice: &mut Dice, unix_ms: u64) -> Op<'static> {
        let grant = if dice.chance(0.2) { self.any_grant(dice) } else { new_grant(dice) };
        let expiry = dice.chance(0.3).then(|| unix_ms + dice.pick(&[0, 1, 300, 3_000]));
        if expiry.is_some_and(|at| at <= unix_ms) {
            self.grants.remove(&grant);
        } else {
            self.grants.insert(grant, expiry);
        }
        Op::Grant { grant: triple(grant), expires_unix_ms: expiry }
    }

    /// Most likely one that exists.
    fn any_grant(&self, dice: &mut Dice) -> Grant {
        let existing = self.grants.keys().nth(dice.within(0..self.grants.len() + 1));
        existing.copied().unwrap_or_else(|| new_grant(dice))
    }
}

fn new_grant(dice: &mut Dice) -> Grant {
    (dice.pick(&SUBJECTS), dice.pick(&ACTIONS), dice.pick(&RESOURCES))
}

fn triple((subject, action, resource): Grant) -> Triple<'static> {
    Triple { subject, action, resource }
}

/// Adds a link, which may close a cycle, or removes one. Returns whether it is now there.
fn toggle(links: &mut Links, names: &[Name], dice: &mut Dice) -> (bool, (Name, Name)) {
    let existing = links.iter().nth(dice.within(0..links.len() + 2)).copied();
    let link = existing.unwrap_or_else(|| (dice.pick(names), dice.pick(names)));
    (!links.remove(&link) && links.insert(link), link)
}

/// `start`, and all that its links lead to.
fn reach(links: &Links, start: Name) -> Vec<Name> {
    let mut found = vec![start];
    while let Some(&(_, wider)) =
        links.iter().find(|(from, to)| found.contains(from) && !found.contains(to))
    {
        found.push(wider);
    }
    found
}
