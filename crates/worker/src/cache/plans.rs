//! Plans: filters for an application's own queries, with all the guarantees of a check.

use inforce_index::{Began, FilterQuestion};
use inforce_model::filter::Filter;
use inforce_protocol::Token;

use super::Cache;
use crate::call::Planning;
use crate::demand::{Answered, Demand, Plan, Wait};
use crate::error::{CheckError, validate_plan};
use crate::neighbours::Reply;

impl Cache {
    /// The rows on which a check would allow the subject the action, as of one position.
    ///
    /// It reflects every change that was acknowledged before the call, so make one for each query.
    /// It waits and is refused as a check is, and is never cut short.
    pub fn plan(&self, question: &FilterQuestion, demand: Demand) -> Result<Plan, CheckError> {
        self.conclude_plan(question, demand, &mut Began::default())
    }

    /// To [`plan`](Self::plan) what [`attempt`](Self::attempt) is to a check.
    pub fn attempt_plan(
        &self,
        question: &FilterQuestion,
        demand: Demand,
        began: &mut Began,
    ) -> Result<Plan, CheckError> {
        let outcome = self.decide_plan(question, demand, began, demand.wait != Wait::NonBlocking);
        if !outcome.as_ref().is_err_and(CheckError::is_retryable) {
            *began = Began::default();
            self.decisions.iter().for_each(|it| it.record_plan("plan", question, &outcome));
        }
        outcome
    }

    /// The last such attempt, as [`conclude`](Self::conclude) is a check's.
    pub fn conclude_plan(
        &self,
        question: &FilterQuestion,
        demand: Demand,
        began: &mut Began,
    ) -> Result<Plan, CheckError> {
        let outcome = self.decide_plan(question, demand, &mut std::mem::take(began), true);
        self.decisions.iter().for_each(|it| it.record_plan("plan", question, &outcome));
        outcome
    }

    /// To a plan what [`reply`](Self::reply) is to a check.
    pub fn reply_plan(
        &self,
        question: &FilterQuestion,
        at_least: Option<Token>,
        began: &mut Began,
    ) -> Result<(Reply, Filter), CheckError> {
        validate_plan(question)?;
        let mut call = Planning { question, filter: Filter::Nothing };
        Ok((self.answer(&mut call, at_least, began)?, call.filter))
    }

    fn decide_plan(
        &self,
        question: &FilterQuestion,
        demand: Demand,
        began: &mut Began,
        may_block: bool,
    ) -> Result<Plan, CheckError> {
        validate_plan(question)?;
        let mut call = Planning { question, filter: Filter::Nothing };
        let Answered { token, via } = self.pursue(&mut call, demand, began, may_block)?;
        Ok(Plan { filter: call.filter, token, via })
    }
}
