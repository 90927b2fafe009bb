//! The client's calls that change the roster and drain nodes.

use super::{Client, Error};
use crate::{Drain, Progress, RosterChange};

impl Client {
    /// Takes the change as far as is safe by now. Call again while it waits for something.
    pub async fn change_roster(&self, change: &RosterChange) -> Result<Progress, Error> {
        self.post("/v1/roster", change).await
    }

    /// The voters and learners, with every change that was made before the call.
    pub async fn members(&self) -> Result<Vec<inforce_protocol::NodeName>, Error> {
        self.get("/v1/roster", &()).await
    }

    /// Once this waits for nothing, the node may be stopped. Call again until then.
    pub async fn drain(&self, drain: &Drain) -> Result<Progress, Error> {
        self.post("/v1/drain", drain).await
    }
}
