//! Shares one look at the caches among all the requests that want one. A look takes the lock that
//! leases need, and `/metrics` lets anybody ask for it.

use std::sync::Arc;
use std::time::Duration;

use inforce_api::Status;
use inforce_protocol::CacheView;
use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

use super::Api;

const BETWEEN_SURVEYS: Duration = Duration::from_millis(20);

/// The cluster and its caches at one moment.
pub(super) struct Survey {
    began: Instant,
    /// By name.
    pub(super) caches: Vec<CacheView>,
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
            Some(survey) => sleep_until(survey.began + BETWEEN_SURVEYS).await,
            None => {}
        }
        let began = Instant::now();
        let views = self.leases.caches().await.into_iter().map(|(.., cache)| (cache, ()));
        let caches = Vec::from_iter(CacheView::merge(views.collect()).into_iter().map(|it| it.0));
        last.insert(Arc::new(Survey { began, status: self.status(&caches), caches })).clone()
    }
}
