//! Requests that the nemesis sends, so that it knows when they are under way.

use std::sync::Arc;

use inforce_api::ProblemKind;
use inforce_api::client::Client;
use inforce_checker::history::{Attempt, Event, Moment, Outcome, Position, Request};

use crate::verify::administrator::{Administrator, outcome};
use crate::verify::names;

impl Administrator {
    /// Sees `request` through like any other.
    pub(crate) async fn send(self: Arc<Self>, request: Request) {
        self.pursue(request).await;
    }

    /// Makes one attempt as a `clerk` who may be dismissed meanwhile.
    pub(crate) async fn send_as(self: Arc<Self>, clerk: Client, request: Request) -> Outcome {
        let id: u64 = request.id;
        let body: inforce_api::WriteRequest = names::request(&request, self.clock);
        self.event_log.record(&Event::Request(request));
        let told: Position = self.publisher.latest().told();
        let from: Moment = self.clock.now();
        let outcome: Outcome = match clerk.write_once(0, &body).await {
            Err(it)
                if matches!(
                    it.kind(),
                    Some(ProblemKind::Unauthenticated | ProblemKind::Forbidden)
                ) =>
            {
                Outcome::NotApplied
            }
            reply => outcome(reply, false),
        };
        self.event_log.record(&Event::Attempt(Attempt {
            request: id,
            altered: false,
            told,
            span: self.clock.until_now(from),
            outcome: outcome.clone(),
        }));
        outcome
    }
}
