//! An application that keeps sessions open under holds, and records how each ended.

use std::{sync::Arc, time::Duration};

use anyhow::Result;
use inforce_api::{Check, HoldEvent, HoldReason, HoldRequest};
use inforce_checker::history::{Event, Server};
use inforce_checker::holds::{Ending, Session};
use inforce_protocol::GRACE_PERIOD;
use reqwest::Client;
use tokio::time::{Instant, sleep, timeout};

use crate::chance::{random_range, random_ratio};
use crate::hold_lines::HoldLines;
use crate::verify::{administrator::Administrator, clock::Clock, event_log::EventLog, names};

/// The sessions that each server has open at once.
pub(crate) const SESSIONS: usize = 12;

const PAUSE: Duration = Duration::from_millis(20);

/// A session that no write has taken away by then is abandoned, as by a worker that dies.
const LONGEST_SESSION: Duration = Duration::from_secs(5);

/// Longer than any freeze. A hold whose reply nobody read would be counted, and be in no record.
const TAKEN_WITHIN: Duration = Duration::from_secs(20);

/// Longer than a hold has to close.
const STUCK_FOR: Duration = Duration::from_millis(400);

/// One session after another on one server.
#[derive(Clone)]
pub(crate) struct Holder {
    pub(crate) server: Server,
    pub(crate) url: String,
    pub(crate) clock: Clock,
    pub(crate) event_log: EventLog,
    pub(crate) administrator: Arc<Administrator>,
}

impl Holder {
    /// Holds what was last changed, which is likely to change again, until the run is over.
    pub(crate) async fn run(self) -> Result<()> {
        let http = Client::builder().no_proxy().tls_certs_only([]).build()?;
        while !self.administrator.publisher.latest().over {
            if let Some(session) = self.session(&http).await {
                self.event_log.record(&Event::Session(session));
            }
            sleep(PAUSE).await;
        }
        Ok(())
    }

    async fn session(&self, http: &Client) -> Option<Session> {
        let (ward, question) = self.administrator.publisher.latest().acknowledged;
        if ward.scope().is_some() {
            return None;
        }
        let request = HoldRequest::from(Check::from(names::grant(ward, question)));
        let take = async {
            let post = http.post(format!("{}/v1/holds", self.url)).json(&request);
            let mut lines = HoldLines::of(post).await.ok()?;
            Some((lines.next().await.ok()??, lines))
        };
        let (first, mut lines) = timeout(TAKEN_WITHIN, take).await.ok()??;
        let HoldEvent::Held { hold, position } = first else { return None };
        let began = self.clock.now();
        let mut current = position.0;
        let mut heard = began;
        let until = Instant::now() + LONGEST_SESSION;
        let ending = loop {
            match timeout(GRACE_PERIOD, lines.next()).await {
                Ok(Ok(Some(HoldEvent::Current { .. }))) if Instant::now() > until => {
                    break Ending::Abandoned;
                }
                Ok(Ok(Some(HoldEvent::Current { position }))) => {
                    current = position.0;
                    heard = self.clock.now();
                }
                Ok(Ok(Some(HoldEvent::Revoked {
                    position, reason: HoldReason::Denied, ..
                }))) => {
                    break Ending::Denied(position.0);
                }
                _ => break Ending::NotCurrent,
            }
        };
        let told = self.clock.now();
        let is_denied = matches!(ending, Ending::Denied(_));
        let confirmed = ending == Ending::NotCurrent || is_denied && !random_ratio(1, 10);
        if is_denied {
            sleep(if confirmed { Duration::from_millis(random_range(0..40)) } else { STUCK_FOR })
                .await;
        }
        let open = self.clock.until_now(began);
        if confirmed {
            let end = http.delete(format!("{}/v1/holds/{hold}", self.url));
            // An agent that is frozen is to find the request when it wakes.
            timeout(GRACE_PERIOD, tokio::spawn(end.send())).await.ok();
        }
        Some(Session {
            server: self.server,
            ward,
            question,
            held: position.0,
            current,
            open,
            heard,
            told,
            ending,
            confirmed,
        })
    }
}
