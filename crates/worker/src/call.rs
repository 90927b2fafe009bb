//! What a caller asks of a cache. Checks and plans wait, and turn to neighbours, in the same way.

use inforce_index::{Began, FilterQuestion, Question, ReadError, Reader};
use inforce_model::filter::Filter;
use inforce_protocol::Position;

use crate::neighbours::{Neighbour, NoReply, Reply};

/// Questions, and the place for their answers.
pub(crate) trait Call {
    /// How many questions it has.
    fn size(&self) -> usize;

    /// Whether a question is outside the scope of this region.
    fn is_outside(&self, reader: &Reader) -> bool;

    /// Makes one attempt on a region.
    fn read(&mut self, reader: &Reader, began: &mut Began) -> Result<Position, ReadError>;

    fn ask(&mut self, neighbour: &dyn Neighbour) -> Result<Reply, NoReply>;
}

pub(crate) struct Checks<'a> {
    pub(crate) questions: &'a [Question<'a>],
    pub(crate) allowed: &'a mut [bool],
}

impl Call for Checks<'_> {
    fn size(&self) -> usize {
        self.questions.len()
    }

    fn is_outside(&self, reader: &Reader) -> bool {
        self.questions.iter().any(|it| reader.withholds(it.scope))
    }

    #[inline]
    fn read(&mut self, reader: &Reader, began: &mut Began) -> Result<Position, ReadError> {
        reader.attempt(self.questions, self.allowed, began)
    }

    fn ask(&mut self, neighbour: &dyn Neighbour) -> Result<Reply, NoReply> {
        neighbour.ask(self.questions, self.allowed)
    }
}

pub(crate) struct Planning<'a> {
    pub(crate) question: &'a FilterQuestion<'a>,
    pub(crate) filter: Filter,
}

impl Call for Planning<'_> {
    fn size(&self) -> usize {
        1
    }

    fn is_outside(&self, reader: &Reader) -> bool {
        reader.withholds(self.question.scope)
    }

    fn read(&mut self, reader: &Reader, began: &mut Began) -> Result<Position, ReadError> {
        reader.plan(self.question, &mut self.filter, began)
    }

    fn ask(&mut self, neighbour: &dyn Neighbour) -> Result<Reply, NoReply> {
        neighbour.plan(self.question, &mut self.filter)
    }
}
