//! Bearer tokens, kept only as hashes so that no dump or log line can give one away.

use std::io;
use std::path::{Path, PathBuf};

use axum::http::HeaderMap;
use axum::http::header::AUTHORIZATION;
use inforce_api::{Problem, ProblemKind};

const MIN_TOKEN_BYTES: usize = 16;

/// The hash of the one token that a file holds.
#[derive(Clone)]
pub struct Secret(blake3::Hash);

/// A file that holds no usable token.
#[derive(Debug, thiserror::Error)]
pub enum BadSecret {
    /// The file could not be read.
    #[error("cannot read the token file {}", .0.display())]
    Unreadable(PathBuf, #[source] io::Error),
    /// The token could be guessed.
    #[error("the token in {} must be at least {MIN_TOKEN_BYTES} random characters", .0.display())]
    Short(PathBuf),
}

impl Secret {
    /// Reads the token in `file`, without the white space around it.
    pub fn load(file: &Path) -> Result<Self, BadSecret> {
        let text = inforce_files::read_text(file)
            .map_err(|error| BadSecret::Unreadable(file.into(), error))?;
        let token = text.trim_ascii();
        if token.len() < MIN_TOKEN_BYTES {
            return Err(BadSecret::Short(file.into()));
        }
        Ok(Self(blake3::hash(token.as_bytes())))
    }

    /// Compares in constant time.
    pub fn matches(&self, token: &str) -> bool {
        self.0 == blake3::hash(token.as_bytes())
    }
}

/// The token in a request's `Authorization` header.
pub fn bearer(headers: &HeaderMap) -> Result<&str, Problem> {
    let parts = headers.get(AUTHORIZATION).and_then(|value| value.to_str().ok()?.split_once(' '));
    match parts {
        Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => Ok(token.trim()),
        _ => Err(Problem::new(ProblemKind::Unauthenticated, "send `Authorization: Bearer TOKEN`")),
    }
}
