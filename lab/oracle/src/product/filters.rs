//! The filters that a worker plans from the cache.

use inforce_index::relate::{Scope, Unanswerable};
use inforce_index::{Began, FilterQuestion, ReadError, Reader};
use inforce_model::filter::{Columns, Filter};

use super::Product;
use crate::world::{Check, Context};

/// The filter for a check's subject, action and type. It has no `answer` if it blamed an expiry.
pub(crate) struct Planned {
    pub(crate) check: Check,
    pub(crate) answer: Option<Result<Filter, Unanswerable>>,
}

impl Product {
    /// Plans from the cache as it is. A reader's clock runs in real time, so it starts before
    /// every expiry, and none falls due however long this takes.
    pub(crate) fn plan(&self, check: Check) -> Planned {
        self.plan_from(&self.reader_at(0), check)
    }

    /// Plans at the node's time, when no expiry has been committed yet.
    pub(crate) fn plan_overdue(&self, check: Check) -> Planned {
        self.plan_from(&self.reader_at(self.node.machine.now_ms), check)
    }

    /// A row of grants has its resource's whole name as its id.
    pub(crate) fn plan_from(&self, reader: &Reader, check: Check) -> Planned {
        let mut filter = Filter::Nothing;
        let mut ask = |[subject, action, kind]: [&str; 3], scope: Option<Scope<'_>>| {
            let question =
                FilterQuestion { subject, action, kind, columns: &Columns::new(), scope };
            reader.plan(&question, &mut filter, &mut Began::default())
        };
        let outcome = match check {
            Check::Grant(it) => ask([it.subject.as_str(), it.action.into(), ""], None),
            Check::Tuple(venue, it) => self.within(venue, Context::Full, |scope| {
                ask(
                    [&it.user.to_string(), it.relation.into(), it.object.kind().into()],
                    Some(scope),
                )
            }),
        };
        let answer = match outcome {
            Ok(_) => Some(Ok(filter)),
            Err(ReadError::Unanswerable(_, why)) => Some(Err(why)),
            Err(ReadError::ExpiryOverdue) => None,
            Err(other) => panic!("the plan around {check}: {other}"),
        };
        Planned { check, answer }
    }
}
