//! Whom a slow write names, with the leases that users get.

use std::time::Duration;

use inforce_protocol::node::Cause;
use inforce_protocol::{DEFAULT_LONGEST_LEASE, RelayId};

use crate::world::{At, World, ms, server};

/// The manual promises a name for a wait of this long.
const NAMED_FROM: Duration = ms(40);

/// A site of 2 relays and 20 caches, whose leases are long enough to be waited for.
fn site(trusts_clock: bool) -> World {
    let mut world = World::with(3, trusts_clock, DEFAULT_LONGEST_LEASE);
    let relays = world.add_site(2, ms(1));
    world.add_caches(20, &relays);
    world.settle();
    world
}

/// How long a write waits, and whom it names.
fn write(world: &mut World) -> (Duration, Vec<Cause>) {
    (world.write(), world.lateness.of(world.head().history.position()))
}

#[test]
fn while_nobody_is_late_no_message_carries_a_name() {
    for trusts_clock in [true, false] {
        let mut world = site(trusts_clock);
        world.keep_writing(ms(2), ms(2_000));
        assert_eq!((write(&mut world).1, world.messages_with_names), (vec![], 0));
    }
}

#[test]
fn a_frozen_cache_or_relay_is_named_whenever_it_freezes_and_nobody_else_is() {
    for (trusts_clock, is_relay) in [(true, false), (true, true), (false, false), (false, true)] {
        let mut named = 0;
        for cache in (0..20).step_by(3) {
            let mut world = site(trusts_clock);
            world.run(Duration::from_micros(1_300 * cache as u64));
            let home = world.home(cache);
            let relay: RelayId = world.relays[home].id;
            world.freeze([if is_relay { At::Relay(home) } else { At::Cache(cache) }]);
            let (waited, causes) = write(&mut world);
            let causes = Vec::from_iter(causes.iter().map(|it| (it.relay.1, it.server)));
            if waited >= NAMED_FROM || !causes.is_empty() {
                assert_eq!(causes, [(relay, (!is_relay).then(|| server(cache)))], "{waited:?}");
                named += 1;
            }
        }
        assert!(named > 0, "no write waited long enough to name anybody");
    }
}
