//! The rule for holds.

use inforce_checker::Rule;
use inforce_checker::history::Event;
use inforce_checker::holds::{Ending, HoldsReceipt, Session};

use crate::history::{CHART, History, REVOCATION, WARD, at, span};

/// Two sessions that the revocation closes. `spoil` changes the second, and the receipt.
fn with_sessions(spoil: impl FnOnce(&mut Session, &mut HoldsReceipt)) -> History {
    let first = Session {
        server: 0,
        ward: WARD,
        question: CHART,
        held: 10,
        current: 10,
        open: span(120, 198),
        heard: at(120),
        told: at(195),
        ending: Ending::Denied(REVOCATION),
        confirmed: true,
    };
    let mut second = first.clone();
    let mut receipt = HoldsReceipt {
        position: REVOCATION,
        at: at(200),
        closed: 2,
        unconfirmed: 0,
        unheard_end_within_ms: None,
    };
    spoil(&mut second, &mut receipt);
    let mut history = History::sound();
    history.events.extend([first, second].map(Event::Session));
    history.events.extend([Event::Holding, Event::HoldsReceipt(receipt)]);
    history
}

#[test]
fn a_hold_is_counted_once_and_only_after_its_confirmation() {
    with_sessions(|_, _| {}).passes();
    with_sessions(|_, receipt| receipt.closed = 3).breaks(&[Rule::Holds]);
    with_sessions(|_, receipt| receipt.unconfirmed = 1).breaks(&[Rule::Holds]);
    with_sessions(|session, _| session.confirmed = false).breaks(&[Rule::Holds]);
}

#[test]
fn a_session_that_is_still_open_shows_in_the_receipt_and_ends_when_that_says() {
    let open_until = |ms, unconfirmed, unheard_end_within_ms| {
        with_sessions(|session, receipt| {
            session.open.to = at(ms);
            session.told = at(ms);
            *receipt = HoldsReceipt { closed: 1, unconfirmed, unheard_end_within_ms, ..*receipt };
        })
    };
    open_until(300, 0, None).breaks(&[Rule::Holds]);
    open_until(300, 1, None).passes();
    open_until(2_100, 0, Some(2_000)).passes();
    open_until(2_300, 0, Some(2_000)).breaks(&[Rule::Holds]);
}

#[test]
fn a_hold_is_revoked_by_the_very_entry_that_takes_its_permission() {
    for position in [REVOCATION - 1, REVOCATION + 1] {
        with_sessions(|session, receipt| {
            session.ending = Ending::Denied(position);
            receipt.closed = 1;
        })
        .breaks(&[Rule::Holds]);
    }
}
