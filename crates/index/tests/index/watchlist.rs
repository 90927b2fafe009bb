//! Which held questions a stage's commit has asked again.

use inforce_index::{
    Asks, Delta, Edge, Expiry, Id, Lifetime, Question, Relation, Space, Watchlist,
};

use crate::{ANA_READS_CHART, ana_reads_chart, apply, open_writer};

pub(crate) struct Held;

impl Asks for Held {
    fn question(&self) -> Question<'_> {
        let [subject, action, resource] = ANA_READS_CHART;
        Question::new(subject, action, resource)
    }
}

/// How many holds the commit of `edge` touches, of one from before it was staged and one from after.
fn touched_by_commit(edge: Edge, lifetime: Lifetime) -> usize {
    let mut writer = open_writer(None);
    let mut first = ana_reads_chart(true);
    first.set_name(Space::Subject, Id(1), Some("temps"));
    first.set_edge(Edge::grant(Id(1), Id(0), Id(0)), true);
    apply(&mut writer, &first);
    let mut watchlist = Watchlist::default();
    assert_eq!(watchlist.add(&writer, 0, Box::new(Held)), Ok(true));

    let mut piece = Delta::default();
    piece.set_lifetime(edge, lifetime);
    let touched = watchlist.touched_by(&writer, &piece.encode()).unwrap();
    apply(&mut writer, &piece);
    assert!(touched.into_iter().all(|it| watchlist.ask_again(&writer, it) == Ok(true)));
    assert_eq!(watchlist.add(&writer, 1, Box::new(Held)), Ok(true));

    let commit = Delta::from_iter([(Edge::COMMITTED, Some(Expiry::NEVER))]);
    watchlist.touched_by(&writer, &commit.encode()).unwrap().len()
}

#[test]
fn a_commit_touches_only_the_holds_that_rest_on_what_was_staged() {
    let removal = Lifetime { before: Some(Expiry::NEVER), after: None };
    let addition = Lifetime { before: None, after: Some(Expiry::NEVER) };
    assert_eq!(touched_by_commit(Edge::grant(Id(1), Id(0), Id(0)), removal), 0);
    assert_eq!(touched_by_commit(Edge::grant(Id(0), Id(0), Id(0)), removal), 2);
    assert_eq!(touched_by_commit(Edge::link(Relation::Groups, Id(0), Id(1)), addition), 2);
}
