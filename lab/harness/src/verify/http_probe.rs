//! Checks through an agent's HTTP API, as a program without the worker library makes them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use inforce_api::{CheckReply, CheckRequest, Grant, Name, Verdict};
use inforce_checker::{
    history::{Handle, Manner, Position, Reply, Round, Server},
    record::Recorder,
    ward::{Triple, Ward},
};
use inforce_worker::{Refusal, Unanswerable};
use reqwest::{Client, Response, StatusCode, header::RETRY_AFTER};
use tokio::time::sleep;

use crate::verify::{
    administrator::Administrator,
    clock::Clock,
    names,
    probe::{self, StoreAims},
};

const PAUSE: Duration = Duration::from_millis(10);
const TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct HttpProbe {
    pub(crate) server: Server,
    pub(crate) url: String,
    pub(crate) wait_ms: Option<u32>,
    pub(crate) records: PathBuf,
    pub(crate) clock: Clock,
    pub(crate) administrator: Arc<Administrator>,
}

impl HttpProbe {
    /// Asks about each latest change until the run is over.
    pub(crate) async fn run(self) -> anyhow::Result<()> {
        let name = format!("server-{}-http", self.server + 1);
        let handle = Handle { server: self.server, name, neighbours: 0 };
        let mut recorder = Recorder::of_rounds(&self.records, &handle)?;
        let http = Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build()?;
        let mut aims = StoreAims::default();
        loop {
            let notice = self.administrator.publisher.latest();
            if notice.over {
                return Ok(recorder.flush()?);
            }
            for aim in [notice.acknowledged].into_iter().chain(aims.next(&notice)) {
                recorder.record(&self.round(&http, notice.told(), aim).await)?;
            }
            sleep(PAUSE).await;
        }
    }

    async fn round(&self, http: &Client, told: Position, (ward, first): (Ward, Triple)) -> Round {
        let [subject, action, resource] = names::question(ward, first);
        let (store, model) = names::scope(ward);
        let name = |text: String| Name::new(text).expect("every spelling is a valid name");
        let grant =
            Grant { subject: name(subject), action: name(action), resource: name(resource) };
        let store = store.map(name);
        let model = model.map(name);
        let question = CheckRequest { wait_ms: self.wait_ms, store, model, ..grant.into() };
        let began = self.clock.now();
        let post = |question: &CheckRequest| {
            let response = http.post(format!("{}/v1/check", self.url)).json(question).send();
            async move { read(response.await?, told).await }
        };
        let mut reply = post(&question).await;
        // As in a worker, even a check that waits for no lease waits for an expiry.
        if matches!(reply, Ok(Reply::Overdue)) && self.wait_ms.is_some() {
            reply = post(&CheckRequest { wait_ms: None, ..question }).await;
        }
        let replies = vec![reply.unwrap_or_else(|error| Reply::Refused(Some(error.to_string())))];
        let took = self.clock.now().0 - began.0;
        let manner = Manner::Http;
        Round { began, took, slowest: None, told, ward, first, manner, replies }
    }
}

async fn read(response: Response, told: Position) -> reqwest::Result<Reply> {
    let status = response.status();
    let retryable = response.headers().contains_key(RETRY_AFTER);
    Ok(match status {
        StatusCode::OK => {
            let CheckReply { decision, position } = response.json().await?;
            probe::answer(decision == Verdict::Allow, position.0, told)
        }
        StatusCode::SERVICE_UNAVAILABLE if retryable => {
            let text = response.text().await?;
            let is_overdue = text.contains(&Refusal::ExpiryOverdue.to_string());
            if is_overdue { Reply::Overdue } else { Reply::Refused(Some(text)) }
        }
        _ => {
            let text = response.text().await?;
            let says = |error: Unanswerable| text.contains(&error.to_string());
            match status {
                StatusCode::NOT_FOUND if says(Unanswerable::NoStore) => Reply::NoStore,
                StatusCode::NOT_FOUND if says(Unanswerable::NoModel) => Reply::NoModel,
                StatusCode::MISDIRECTED_REQUEST => Reply::OutOfScope,
                _ => Reply::Failed(format!("{status}: {text}")),
            }
        }
    })
}
