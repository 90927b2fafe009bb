//! A cache whose state is held after a restore (H2). Nodes give out no such state, so no cluster shows this.

use std::sync::Arc;

use inforce_protocol::LeaseLength;

use crate::stage::{Stage, log_of};

#[test]
fn a_held_cache_answers_nothing_whatever_leases_it_has() {
    for held in [false, true] {
        let mut head = log_of(1, 7).remove(1);
        Arc::make_mut(&mut head.membership).held = held;
        let mut stage = Stage::with_cache(head, LeaseLength::DEFAULT);
        stage.renew();
        assert_eq!(stage.check().is_none(), held);
    }
}
