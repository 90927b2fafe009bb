//! Flaws in an upgrade.

use inforce_checker::{Rule, history::*};

use crate::history::*;

#[test]
fn a_restart_of_its_agent_lets_only_a_servers_http_port_refuse() {
    let mut history = History::sound();
    history.fault(Reach::Restarted(0), span(10_000, 11_000));
    history.check(0, 10_500, 30, Reply::Refused(None)).manner = Manner::Http;
    history.passes();
    history.check(0, 10_600, 30, Reply::Refused(None));
    history.breaks(&[Rule::Available]);
}

#[test]
fn no_write_may_fail_or_take_over_10_s() {
    for (retried_at, broken) in
        [(Some(19_000), &[][..]), (Some(21_000), &[Rule::Progress]), (None, &[Rule::Progress])]
    {
        let mut history = History::sound();
        history.request(31, vec![], None);
        history.attempt(31, span(10_000, 10_010), Outcome::NotApplied);
        if let Some(ms) = retried_at {
            history.attempt(31, span(ms, ms + 10), Outcome::InForce(31));
        }
        history.passes();
        history.events.push(Event::Upgrading);
        history.breaks(broken);
    }
}
