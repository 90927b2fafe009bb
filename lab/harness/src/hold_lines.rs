//! Reads an agent's stream of holds, for `verify` and `bench`.

use anyhow::Result;
use inforce_api::HoldEvent;
use reqwest::{RequestBuilder, Response};

pub(crate) struct HoldLines {
    response: Response,
    unread: Vec<u8>,
}

impl HoldLines {
    pub(crate) async fn of(request: RequestBuilder) -> Result<Self> {
        Ok(Self { response: request.send().await?.error_for_status()?, unread: Vec::new() })
    }

    /// The next line, unless the reply has ended. Cancelling this loses nothing.
    pub(crate) async fn next(&mut self) -> Result<Option<HoldEvent>> {
        loop {
            if let Some(end) = self.unread.iter().position(|&byte| byte == b'\n') {
                return Ok(Some(serde_json::from_slice(self.unread.drain(..=end).as_slice())?));
            }
            let Some(chunk) = self.response.chunk().await? else { return Ok(None) };
            self.unread.extend(chunk);
        }
    }
}
