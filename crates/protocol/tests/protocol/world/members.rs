//! The drivers of the world's members, with all that a real one does besides left out.

use std::time::Duration;

use inforce_protocol::cache::{Effect as CacheEffect, Replica};
use inforce_protocol::node::SURVEY_EVERY;
use inforce_protocol::relay::{Clocks, Effect, Settings, Step, Table, Upstream};
use inforce_protocol::{
    FromFeeder, FromNode, FromRelay, Moment, NodeName, RelayId, SMALL_RANGE_BYTES, ToFeeder, ToNode,
};

use super::{At, Message, Relay, World, node, server};

impl World {
    pub(super) fn start_relay(&mut self, id: RelayId) -> usize {
        let relay = self.new_relay(id);
        self.relays.push(relay);
        self.link_relay(self.relays.len() - 1);
        self.relays.len() - 1
    }

    /// A new process takes the relay's place, and its caches dial it.
    pub(crate) fn restart_relay(&mut self, number: usize) {
        let old = self.relays[number].clone();
        self.relays[number] = self.new_relay(old.id);
        self.link_relay(number);
        for cache in old.linked {
            self.tell_cache(cache, |replica, now| replica.disconnected(now, old.id));
            self.dial(At::Cache(cache), At::Relay(number));
        }
    }

    /// The relay finds its link to `cache` closed.
    pub(crate) fn hang_up(&mut self, relay: usize, cache: usize) {
        let Relay { table, links, .. } = &mut self.relays[relay];
        links.get(&cache).into_iter().for_each(|&link| table.close(link));
    }

    fn new_relay(&mut self, id: RelayId) -> Relay {
        let own_node = if let RelayId::Node(name) = id { Some(name) } else { None };
        Relay {
            id,
            upstream: Upstream::new(
                self.now,
                self.new_name(),
                Settings { own_node, ..self.settings },
            ),
            table: Table::new(0),
            lost: Duration::ZERO,
            slept: Duration::ZERO,
            cost: Default::default(),
            has_left: false,
            busy_until: Default::default(),
            links: Default::default(),
            linked: Vec::new(),
        }
    }

    fn link_relay(&mut self, number: usize) {
        (0..self.nodes.len()).for_each(|node| self.dial(At::Relay(number), At::Node(node)));
    }

    pub(crate) fn clocks(&self, relay: usize) -> Clocks {
        let Relay { lost, slept, .. } = self.relays[relay];
        Clocks { raw: self.now - lost - slept, boot: self.now - lost }
    }

    /// Lets a test call the cache's replica, and carries out what follows.
    pub(crate) fn tell_cache<T>(
        &mut self,
        number: usize,
        call: impl FnOnce(&mut Replica, Moment) -> T,
    ) -> T {
        let result = call(&mut self.caches[number].replica, self.now);
        self.run_cache(number);
        result
    }

    pub(crate) fn tell_relay(&mut self, number: usize, call: impl FnOnce(&mut Upstream, Moment)) {
        let now = self.clocks(number).boot;
        call(&mut self.relays[number].upstream, now);
        self.run_relay(number);
    }

    pub(crate) fn deliver(&mut self, from: At, to: At, message: Message) {
        let (At::Node(sender) | At::Relay(sender) | At::Cache(sender)) = from;
        match to {
            At::Node(number) => self.node_hears(number, sender, message),
            At::Relay(number) => self.relay_hears(number, sender, message),
            At::Cache(number) => self.cache_hears(number, sender, message),
        }
    }

    fn node_hears(&mut self, number: usize, from: usize, message: Message) {
        let here = At::Node(number);
        let relay = At::Relay(from);
        let now = self.now;
        match message {
            Message::ToNode(message) => {
                let id = self.relays[from].id;
                let site = matches!(id, RelayId::Apart(_)).then(|| self.site_of(from));
                let node = &mut self.nodes[number];
                let grant =
                    node.grantor.hear(now, id, site.map(|it| it.parse().unwrap()), &message);
                if let ToNode::Request(request) = message {
                    let shown = node.history.shown_to(request.origin);
                    if node.shown.insert(from, shown.clone()).as_ref() != Some(&shown) {
                        self.send(here, relay, Message::FromNode(FromNode::Records(shown)));
                    }
                }
                grant
                    .into_iter()
                    .for_each(|it| self.send(here, relay, Message::FromNode(FromNode::Grant(it))));
            }
            Message::ToFeeder(message) => self.feed(number, from, message),
            _ => {
                self.learn(number);
                self.nodes[number].grantor.survey(now);
                if number == 0 {
                    self.lateness.note_relays(now, &self.nodes[0].grantor.late_relays(now));
                }
            }
        }
        if let Some(vouch) = self.nodes[number].grantor.vouch(now) {
            self.collector.hear(node(number), vouch);
            self.in_force =
                self.collector.in_force(&self.log[self.log.len() - 1].history, &self.rosters);
            self.acknowledged.resize(self.in_force.position.0 as usize + 1, now);
            self.assert_fresh();
        }
        let expiry = self.nodes[number].grantor.next_vouch_by_time(now);
        self.wake(here, expiry.into_iter().fold(now + SURVEY_EVERY, Moment::min));
    }

    /// They arrive at once, where they would ride on the `message`.
    fn pass_names_on(&mut self, from: usize, node: NodeName, message: &ToNode) {
        let Some(late) = self.relays[from].upstream.names_after(node, message) else { return };
        let id = self.relays[from].id;
        let site = matches!(id, RelayId::Apart(_)).then(|| self.site_of(from).parse().unwrap());
        self.lateness.note_servers(self.now, (site, id), &late);
        self.messages_with_names += 1;
    }

    fn site_of(&self, relay: usize) -> String {
        format!("site-{}", self.distances.get(&At::Relay(relay)).map_or(0, Duration::as_micros))
    }

    /// Promise 2, for checks that begin now.
    fn assert_fresh(&self) {
        for number in 0..self.caches.len() {
            let is_fresh =
                self.check(number).is_none_or(|position| position >= self.in_force.position);
            assert!(
                is_fresh || !self.is_judged,
                "cache {number} lacks {}, which is in force",
                self.in_force.position
            );
        }
    }

    fn learn(&mut self, number: usize) {
        while self.nodes[number].applied + 1 < self.log.len() && !self.nodes[number].is_stalled {
            self.nodes[number].applied += 1;
            let upto = self.nodes[number].applied;
            let range = self.range(upto);
            let node = &mut self.nodes[number];
            node.grantor.advance(self.now, self.log[upto].history.clone());
            node.grantor.fed(self.now, range.span.upto, range.delta.len());
            for (relay, all) in node.followers.clone() {
                if all || range.delta.len() <= SMALL_RANGE_BYTES {
                    self.send(
                        At::Node(number),
                        At::Relay(relay),
                        Message::FromFeeder(FromFeeder::Range(range.clone())),
                    );
                }
            }
        }
    }

    fn feed(&mut self, number: usize, relay: usize, message: ToFeeder) {
        let applied = self.nodes[number].applied;
        self.nodes[number].followers.remove(&relay);
        let replies = match message {
            _ if self.nodes[number].grantor.served().is_none() => Vec::new(),
            ToFeeder::Start => vec![FromFeeder::Start(self.log[applied].clone())],
            ToFeeder::Follow { applied: has, all, .. } => {
                self.nodes[number].followers.insert(relay, all);
                let lacking =
                    ((has.position.0 as usize).saturating_add(1)..=applied).filter(|_| all);
                lacking.map(|upto| FromFeeder::Range(self.range(upto))).collect()
            }
            ToFeeder::Stop | ToFeeder::Load => Vec::new(),
        };
        replies
            .into_iter()
            .for_each(|it| self.send(At::Node(number), At::Relay(relay), Message::FromFeeder(it)));
    }

    fn relay_hears(&mut self, number: usize, from: usize, message: Message) {
        let clocks = self.clocks(number);
        let Relay { upstream, table, links, has_left: false, .. } = &mut self.relays[number] else {
            return;
        };
        match message {
            Message::Dialed => {
                self.nodes[from].shown.remove(&number);
                upstream.connected(clocks.boot, node(from));
                upstream.feed_opened(clocks.boot, node(from));
            }
            Message::FromNode(FromNode::Grant(grant)) => {
                upstream.grant(clocks.boot, node(from), grant)
            }
            Message::FromNode(FromNode::Records(shown)) => upstream.records(node(from), shown),
            Message::FromFeeder(FromFeeder::Start(head)) => {
                upstream.start(clocks.boot, node(from), head)
            }
            Message::FromFeeder(FromFeeder::Range(range)) => {
                upstream.range(clocks.boot, node(from), range)
            }
            Message::FromFeeder(FromFeeder::Compacted) => {
                upstream.compacted(clocks.boot, node(from))
            }
            Message::ToRelay(message) => {
                links.get(&from).into_iter().for_each(|&link| table.hear(clocks, link, message))
            }
            _ => {}
        }
        self.run_relay(number);
    }

    fn run_relay(&mut self, number: usize) {
        let here = At::Relay(number);
        let clocks = self.clocks(number);
        let at_node = |name: NodeName| At::Node(name.as_str()["node-".len()..].parse().unwrap());
        let mut is_woken = true;
        while std::mem::take(&mut is_woken) {
            let Relay { upstream, table, .. } = &mut self.relays[number];
            table.sync(clocks, upstream);
            self.serial += 1;
            upstream.tick(clocks.boot, || self.serial);
            while let Some(effect) = self.relays[number].upstream.next_effect() {
                match effect {
                    Effect::Tell(node, message) => {
                        if at_node(node) == At::Node(0) {
                            self.pass_names_on(number, node, &message);
                        }
                        self.send(here, at_node(node), Message::ToNode(message))
                    }
                    Effect::Feed(node, message) => {
                        self.send(here, at_node(node), Message::ToFeeder(message))
                    }
                    Effect::Redial(node) => self.dial(here, at_node(node)),
                    Effect::Wake(_) => is_woken = true,
                    Effect::Left => self.relays[number].has_left = true,
                    Effect::Carry(..)
                    | Effect::Members(_)
                    | Effect::Restart(_)
                    | Effect::Keep(_) => {}
                }
            }
        }
        while let Some(step) = self.relays[number].table.next_step(clocks) {
            self.take_step(number, step);
        }
        let Relay { upstream, table, lost, slept, .. } = &self.relays[number];
        let due = table
            .next_wake()
            .map(|at| at + *slept)
            .into_iter()
            .fold(upstream.next_tick(), Moment::min);
        self.wake(here, (due + *lost).max(self.now + Duration::from_micros(10)));
    }

    fn take_step(&mut self, number: usize, step: Step) {
        let (link, ranges, last) = match step {
            Step::Turn { link, ranges, grant } => (link, ranges, grant.map(FromRelay::Grant)),
            Step::Send(link, message) => (link, None, Some(message)),
            Step::StopFeeding(_) => return,
        };
        let ranges = ranges.filter(|(_, upto)| (upto.0 as usize) < self.log.len()).and_then(
            |(after, upto)| {
                let mut range = self.range(after.0 as usize + 1);
                (after.0 + 2..=upto.0)
                    .all(|next| range.join(&self.range(next as usize)))
                    .then_some(range)
            },
        );
        let Relay { cost: (each, byte), busy_until: [messages, bulk], linked, .. } =
            &mut self.relays[number];
        *messages = self.now.max(*messages) + *each;
        let mut range_passes = *messages;
        // Later ranges follow a large one, which a test shows by waiting for that before it writes again.
        if let Some(range) = ranges.as_ref().filter(|it| it.delta.len() > SMALL_RANGE_BYTES) {
            *bulk = range_passes.max(*bulk) + *byte * range.delta.len() as u32;
            range_passes = *bulk;
        }
        let from = At::Relay(number);
        let to = At::Cache(linked[link]);
        let passes = *messages;
        let one_way = self.one_way(from, to);
        ranges.into_iter().for_each(|it| {
            self.schedule(
                range_passes + one_way,
                from,
                to,
                Message::FromRelay(FromRelay::Range(it)),
            )
        });
        last.into_iter()
            .for_each(|it| self.schedule(passes + one_way, from, to, Message::FromRelay(it)));
    }

    fn cache_hears(&mut self, number: usize, from: usize, message: Message) {
        let now = self.now;
        let cache = &mut self.caches[number];
        let has_hung_up = from < self.nodes.len() && !cache.nodes.contains(&from);
        match message {
            Message::Dialed | Message::FromRelay(_) if has_hung_up => {}
            Message::Dialed => {
                let Relay { id, table, links, linked, .. } = &mut self.relays[from];
                let link = *links.entry(number).or_insert(linked.len());
                linked.resize(links.len(), number);
                table.open(link, server(cache.server));
                if cache.may_hold {
                    table.permit_holds(link);
                }
                cache.replica.connected(now, *id);
            }
            Message::FromRelay(FromRelay::Grant(grant)) => {
                cache.replica.grant(now, self.relays[from].id, grant)
            }
            Message::FromRelay(FromRelay::Range(range)) => {
                cache.replica.range(now, self.relays[from].id, range)
            }
            Message::FromRelay(FromRelay::Skipped) => {
                cache.replica.skipped(now, self.relays[from].id)
            }
            Message::FromRelay(FromRelay::Compacted) => {
                cache.replica.compacted(now, self.relays[from].id)
            }
            Message::FromRelay(FromRelay::Records(shown)) => {
                shown.into_iter().for_each(|it| _ = cache.foundings.learn(it));
                cache.replica.heed(&cache.foundings);
            }
            Message::Applied => cache.replica.published(),
            _ => {}
        }
        // As a real driver does, it reads the whole of a turn before it answers.
        let next = self.agenda.first_key_value();
        let has_more = next.is_some_and(|((at, _), (sender, to, _))| {
            *at <= now && *to == At::Cache(number) && sender != to
        });
        self.carry_out(number);
        if has_more {
            return self.wake(At::Cache(number), now);
        }
        self.run_cache(number);
    }

    fn run_cache(&mut self, number: usize) {
        self.carry_out(number);
        self.caches[number].replica.tick(self.now);
        self.carry_out(number);
        (0..self.nodes.len()).for_each(|relay| self.match_link(number, relay));
        self.wake(At::Cache(number), self.caches[number].replica.next_tick());
    }

    /// A cache has a link to the relay inside a node only for as long as it wants one.
    fn match_link(&mut self, number: usize, relay: usize) {
        let cache = &mut self.caches[number];
        if matches!(self.relays[relay].id, RelayId::Node(name) if cache.replica.wants_node(name)) {
            if cache.nodes.insert(relay) {
                self.dial(At::Cache(number), At::Relay(relay));
            }
        } else if cache.nodes.remove(&relay) {
            cache.replica.disconnected(self.now, self.relays[relay].id);
            self.hang_up(relay, number);
            let ends = [At::Cache(number), At::Relay(relay)];
            self.held
                .retain(|(from, to, _)| !(ends.contains(from) && ends.contains(to) && from != to));
        }
    }

    fn carry_out(&mut self, number: usize) {
        let here = At::Cache(number);
        while let Some(effect) = self.caches[number].replica.next_effect() {
            let cache = &mut self.caches[number];
            let at_relay = |id| {
                let mut own = cache.site.iter().copied().chain(0..self.nodes.len());
                At::Relay(own.find(|&relay| self.relays[relay].id == id).unwrap())
            };
            match effect {
                CacheEffect::Tell(relay, message) => {
                    let to = at_relay(relay);
                    self.send(here, to, Message::ToRelay(message));
                }
                CacheEffect::Redial(relay) => {
                    let to = at_relay(relay);
                    self.dial(here, to);
                }
                CacheEffect::Apply { .. } if cache.apply_takes.is_zero() => {
                    cache.replica.published()
                }
                CacheEffect::Apply { .. } => {
                    let done = self.now + cache.apply_takes;
                    self.schedule(done, here, here, Message::Applied);
                }
                CacheEffect::SetDeadline(deadline) => {
                    cache.lapse = cache.lapse.max(self.now.since(cache.deadline));
                    cache.deadline = deadline;
                    // K1: a check that began before the deadline may still be waiting.
                    let required =
                        self.acknowledged.partition_point(|&at| at < deadline).saturating_sub(1);
                    let position = cache.replica.head().history.position();
                    assert!(
                        position.0 as usize >= required || !self.is_judged,
                        "cache {number} answers from {position}, and lacks {required}"
                    );
                }
                CacheEffect::SetConfirmed(round) => cache.confirmed = round,
                CacheEffect::SetOverdue(clock) => cache.overdue = clock,
                CacheEffect::Close => cache.deadline = Moment::ZERO,
                CacheEffect::Reload(why) => cache.reload = Some(why),
                CacheEffect::Explain(_) | CacheEffect::Moved(_) | CacheEffect::DialAtOnce => {}
            }
        }
    }
}
