//! Shares one look at the caches among all the requests that want one. A look has every relay
//! list its caches, and `/metrics` lets anybody ask for it.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::Status;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::Api;
use super::status::Listed;

const BETWEEN_SURVEYS: Duration = Duration::from_millis(20);
/// However often it is asked, a node hears of no more than 20,000 caches a second.
const FOR_EACH_CACHE: Duration = Duration::from_micros(50);

/// The cluster and its caches at one moment.
pub(super) struct Survey {
    began: Instant,
    /// By name.
    pub(super) caches: Vec<Listed>,
    pub(super) status: Status,
}

pub(super) type LastSurvey = Mutex<Option<Arc<Survey>>>;

impl Api {
    /// A survey that began after this call did.
    pub(super) async fn survey(&self) -> Arc<Survey> {
        let called = Instant::now();
        let mut last = self.last_survey.lock().await;
        match &*last {
            Some(survey) if survey.began > called => return survey.clone(),
            Some(survey) => {
                let pause = BETWEEN_SURVEYS.max(FOR_EACH_CACHE * survey.caches.len() as u32);
                sleep_until(survey.began + pause).await;
            }
            None => {}
        }
        let began = Instant::now();
        let caches = Listed::merge(self.leases.caches().await);
        last.insert(Arc::new(Survey { began, status: self.status(&caches), caches })).clone()
    }
}
