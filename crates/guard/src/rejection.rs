//! The replies that the guard gives in place of the application's.

use hyper::header::{CACHE_CONTROL, CONNECTION, CONTENT_TYPE, HeaderValue, RETRY_AFTER};
use hyper::{Response, StatusCode};

/// Why a request, or the rest of one, does not pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub(crate) enum Rejection {
    #[error("the request does not have the front proxy's secret")]
    Stranger,
    #[error("{0}")]
    Ambiguous(&'static str),
    #[error("the request names no subject")]
    NoSubject,
    #[error("no route matches this request")]
    NoRoute,
    #[error("denied")]
    Denied,
    #[error("this route's check has no answer")]
    Unanswerable,
    #[error("the application has not answered")]
    NoApplication,
    #[error("this server cannot prove that its permissions are current")]
    Refused,
}

impl Rejection {
    /// Its name in the metrics and the decision log.
    pub(crate) fn code(self) -> &'static str {
        match self {
            Self::Stranger => "stranger",
            Self::Ambiguous(_) => "ambiguous",
            Self::NoSubject => "no_subject",
            Self::NoRoute => "no_route",
            Self::Denied => "denied",
            Self::Unanswerable => "error",
            Self::NoApplication => "no_application",
            Self::Refused => "refused",
        }
    }

    pub(crate) fn reply(self) -> Response<String> {
        let mut reply = Response::new(format!("{self}\n"));
        *reply.status_mut() = match self {
            Self::Ambiguous(_) => StatusCode::BAD_REQUEST,
            Self::Stranger | Self::NoSubject | Self::NoRoute | Self::Denied => {
                StatusCode::FORBIDDEN
            }
            Self::Unanswerable => StatusCode::INTERNAL_SERVER_ERROR,
            Self::NoApplication => StatusCode::BAD_GATEWAY,
            Self::Refused => StatusCode::SERVICE_UNAVAILABLE,
        };
        let headers = reply.headers_mut();
        headers.insert(CONTENT_TYPE, HeaderValue::from_static("text/plain; charset=utf-8"));
        headers.insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
        if self == Self::Refused {
            headers.insert(RETRY_AFTER, HeaderValue::from_static("1"));
        }
        if self == Self::Stranger {
            headers.insert(CONNECTION, HeaderValue::from_static("close"));
        }
        reply
    }
}
