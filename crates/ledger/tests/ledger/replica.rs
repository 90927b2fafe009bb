//! A cache's copy of the state: built only from what a node would send it.

use std::time::Duration;

use inforce_api::{Given, Grant};
use inforce_index::relate::{Scope, Unanswerable};
use inforce_index::{
    Asks, Began, Delta, FilterQuestion, Id, Question, ReadError, Space, Verdict, Watchlist, Writer,
    boottime,
};
use inforce_ledger::Pin;
use inforce_model::filter::Filter;
use inforce_protocol::{Incarnation, Origin, Position, WallTime};

pub(crate) struct Replica(Writer);

/// A check under the model of the store `s`.
struct Held([&'static str; 3]);

impl Asks for Held {
    fn question(&self) -> Question<'_> {
        let [user, relation, object] = self.0;
        Question { scope: Some(Scope::new("s")), ..Question::new(user, relation, object) }
    }
}

impl Replica {
    pub(crate) fn of(pin: &Pin) -> Self {
        let mut snapshot = Vec::new();
        pin.write_cache_snapshot(&mut snapshot).unwrap();
        let mut writer = Writer::create(None, Origin(1), Incarnation([1; 16])).unwrap();
        writer.load(&snapshot[..], pin.position()).unwrap();
        Self(writer)
    }

    pub(crate) fn apply(&mut self, delta: &Delta, position: Position) {
        self.0.apply(&delta.encode(), position).unwrap();
    }

    /// Applies `delta` under a hold of `tuple`, and says whether it has taken that away.
    pub(crate) fn apply_under_hold(
        &mut self,
        tuple: [&'static str; 3],
        delta: &Delta,
        position: Position,
    ) -> bool {
        let mut holds = Watchlist::default();
        assert_eq!(holds.add(&self.0, 0, Box::new(Held(tuple))), Ok(true));
        let touched = holds.touched_by(&self.0, &delta.encode()).unwrap();
        self.apply(delta, position);
        touched.contains(&0) && holds.ask_again(&self.0, 0) == Ok(false)
    }

    pub(crate) fn allows(&self, check: &Grant) -> bool {
        let view = self.0.view();
        let (Some(subject), Some(action), Some(resource)) = (
            view.id(Space::Subject, &check.subject),
            view.id(Space::Action, &check.action),
            view.id(Space::Resource, &check.resource),
        ) else {
            return false;
        };
        matches!(view.decide(subject, action, resource), Verdict::Granted(_))
    }

    /// What a worker answers under the model of the store `s`.
    pub(crate) fn relates(&self, tuple: [&str; 3], given: &Given) -> bool {
        self.try_relates(tuple, given).unwrap()
    }

    /// From now on, the expiries up to this time are overdue.
    pub(crate) fn set_overdue(&self, unix_ms: u64) {
        self.0.gate().set_overdue(WallTime::showing(unix_ms, boottime()));
    }

    pub(crate) fn try_relates(
        &self,
        [user, relation, object]: [&str; 3],
        given: &Given,
    ) -> Result<bool, ReadError> {
        let scope = Some(Scope { given: Some(given), ..Scope::new("s") });
        let question = Question { scope, ..Question::new(user, relation, object) };
        let mut allowed = [false];
        self.0.gate().set_deadline(boottime() + Duration::from_secs(3_600));
        self.0.reader().check(&[question], &mut allowed).map(|_| allowed[0])
    }

    /// How long a worker takes over each of `questions`, all of which must be allowed.
    pub(crate) fn time_of_each(&self, questions: &[Question<'_>]) -> Duration {
        self.0.gate().set_deadline(boottime() + Duration::from_secs(3_600));
        let reader = self.0.reader();
        let began = std::time::Instant::now();
        for &question in questions {
            let mut allowed = [false];
            reader.check(&[question], &mut allowed).unwrap();
            assert!(allowed[0]);
        }
        began.elapsed() / questions.len() as u32
    }

    pub(crate) fn plan(&self, question: &FilterQuestion) -> Result<Filter, Unanswerable> {
        let mut filter = Filter::Nothing;
        self.0.gate().set_deadline(boottime() + Duration::from_secs(3_600));
        match self.0.reader().plan(question, &mut filter, &mut Began::default()) {
            Ok(_) => Ok(filter),
            Err(ReadError::Unanswerable(_, why)) => Err(why),
            Err(other) => panic!("{other}"),
        }
    }

    pub(crate) fn names(&self) -> usize {
        let view = self.0.view();
        let named =
            |space| (0..view.id_limit(space)).filter_map(move |id| view.name(space, Id(id)));
        Space::ALL.into_iter().flat_map(named).count()
    }

    /// How many ids this copy has ever had to make room for.
    pub(crate) fn id_limit(&self, space: Space) -> u32 {
        self.0.view().id_limit(space)
    }
}
