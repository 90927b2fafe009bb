//! Checks through an agent's HTTP API, as a program without the worker library makes them.

use std::{path::PathBuf, sync::Arc, time::Duration};

use inforce_api::{CheckReply, CheckRequest, Verdict};
use inforce_checker::{
    history::{Handle, Manner, Position, Reply, Round, Server},
    record::Recorder,
};
use reqwest::{Response, StatusCode, header::RETRY_AFTER};
use tokio::time::sleep;

use crate::verify::{administrator::Administrator, clock::Clock, names, probe};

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
        let http =
            reqwest::Client::builder().no_proxy().tls_certs_only([]).timeout(TIMEOUT).build()?;
        loop {
            let notice = self.administrator.publisher.latest();
            if notice.over {
                return Ok(recorder.flush()?);
            }
            let ((ward, first), told, began) =
                (notice.acknowledged, notice.told(), self.clock.now());
            let question =
                CheckRequest { wait_ms: self.wait_ms, ..names::grant(ward, first).into() };
            let response = http.post(format!("{}/v1/check", self.url)).json(&question).send();
            let reply = async { read(response.await?, told).await }.await;
            let replies =
                vec![reply.unwrap_or_else(|error| Reply::Refused(Some(error.to_string())))];
            let (took, manner) = (self.clock.now().0 - began.0, Manner::Http);
            recorder.record(&Round { began, took, told, ward, first, manner, replies })?;
            sleep(PAUSE).await;
        }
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
            Reply::Refused(Some(response.text().await?))
        }
        _ => Reply::Failed(format!("{status}: {}", response.text().await?)),
    })
}
