//! The client's calls that take emergency access, and review it.

use super::{Client, Error};
use crate::{
    BreakGlassReply, BreakGlassRequest, ReviewPage, ReviewQuery, ReviewRequest, WriteReply,
};

impl Client {
    /// Gives this client's own administrator a short access.
    pub async fn break_glass(&self, request: &BreakGlassRequest) -> Result<BreakGlassReply, Error> {
        self.post("/v1/break-glass", request).await
    }

    /// One page of the review list.
    pub async fn review_list(&self, query: &ReviewQuery) -> Result<ReviewPage, Error> {
        self.get("/v1/break-glass", query).await
    }

    /// Marks somebody else's emergency access as reviewed.
    pub async fn review(&self, request: &ReviewRequest) -> Result<WriteReply, Error> {
        self.post("/v1/break-glass/reviews", request).await
    }
}
