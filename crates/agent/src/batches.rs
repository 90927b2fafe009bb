//! Batches whose checks fail one by one, and are yet all answered at one position.

use inforce_protocol::Position;
use inforce_worker::{Answered, Began, CheckError, Question, Refusal, Unanswerable};
use tokio::task::yield_now;

use crate::api::Api;
use crate::checks::CHECK;

/// Whether a check is allowed and where, or why it has no answer.
type Outcome = Result<(bool, Answered), CheckError>;

impl Api {
    /// Answers each question that has an answer, at one position. A refusal spoils them all.
    pub(crate) async fn ask_each(
        &self,
        questions: &[Question<'_>],
    ) -> Result<Vec<Result<(bool, Position), CheckError>>, CheckError> {
        let outcomes = self.at_one_position(questions).await.inspect_err(|&error| {
            self.record(CHECK, questions, &vec![false; questions.len()], Err(error));
        })?;
        let record = |(question, outcome): (&Question<'_>, Outcome)| {
            let allowed = outcome.is_ok_and(|(allowed, _)| allowed);
            self.record(CHECK, &[*question], &[allowed], outcome.map(|(_, answered)| answered));
            outcome.map(|(allowed, answered)| (allowed, answered.token.position))
        };
        Ok(questions.iter().zip(outcomes).map(record).collect())
    }

    /// Most batches have no check that fails, and are answered by one call. Otherwise, asking one by
    /// one tells which fail. If a write came between the others, they are asked again together.
    async fn at_one_position(
        &self,
        questions: &[Question<'_>],
    ) -> Result<Vec<Outcome>, CheckError> {
        let mut outcomes = Vec::with_capacity(questions.len());
        let began = &mut Began::default();
        let mut allowed = vec![false; questions.len()];
        match self.ask(questions, &mut allowed, None, None, began).await {
            Ok(answered) => return Ok(allowed.into_iter().map(|it| Ok((it, answered))).collect()),
            Err(refusal @ CheckError::NotCurrent(_)) => return Err(refusal),
            Err(_) => {}
        }
        for &question in questions {
            let mut allowed = [false];
            match self.ask(&[question], &mut allowed, None, None, began).await {
                Err(refusal @ CheckError::NotCurrent(_)) => return Err(refusal),
                asked => outcomes.push(asked.map(|answered| (allowed[0], answered))),
            }
            // A check can be costly, and the agent serves every caller from a few threads.
            yield_now().await;
        }
        let tokens = Vec::from_iter(outcomes.iter().flatten().map(|(_, answered)| answered.token));
        if tokens.iter().all(|token| *token == tokens[0]) {
            return Ok(outcomes);
        }
        let answerable = questions.iter().zip(&outcomes).filter(|(_, outcome)| outcome.is_ok());
        let answerable = Vec::from_iter(answerable.map(|(&question, _)| question));
        let mut allowed = vec![false; answerable.len()];
        let asked = match self.ask(&answerable, &mut allowed, None, None, began).await {
            // Together they are more work than one call may take.
            asked @ (Ok(_) | Err(CheckError::Unanswerable(Unanswerable::TooComplex))) => asked,
            Err(refusal @ CheckError::NotCurrent(_)) => return Err(refusal),
            // A write has just taken away the answer of one of them.
            Err(_) => return Err(Refusal::Overtaken.into()),
        };
        for (outcome, allowed) in outcomes.iter_mut().filter(|it| it.is_ok()).zip(allowed) {
            *outcome = asked.map(|answered| (allowed, answered));
        }
        Ok(outcomes)
    }
}
