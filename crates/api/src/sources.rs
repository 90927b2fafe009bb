//! Sources: databases whose tables decide some relations of a store, through `inforce sync`.

use std::fmt;
use std::str::FromStr;

use inforce_protocol::{Position, Token};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::{Name, SourceName, Ulid};

/// The most relations that one source may own.
pub const MAX_SOURCE_RELATIONS: usize = 100;

/// A place in PostgreSQL's write-ahead log, spelled as PostgreSQL does, such as `16/B374D848`.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = "^[0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8}$")]
pub struct Lsn(pub u64);

/// A text that is no [`Lsn`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("an LSN is spelled like 16/B374D848, as `SELECT pg_current_wal_insert_lsn()` gives it")]
pub struct BadLsn;

impl FromStr for Lsn {
    type Err = BadLsn;

    fn from_str(text: &str) -> Result<Self, BadLsn> {
        let half = |it: &str| {
            let is_plain = it.len() <= 8 && it.bytes().all(|it| it.is_ascii_hexdigit());
            u64::from_str_radix(it, 16).ok().filter(|_| is_plain).ok_or(BadLsn)
        };
        let (high, low) = text.split_once('/').ok_or(BadLsn)?;
        Ok(Self(half(high)? << 32 | half(low)?))
    }
}

impl TryFrom<String> for Lsn {
    type Error = BadLsn;

    fn try_from(text: String) -> Result<Self, BadLsn> {
        text.parse()
    }
}

impl From<Lsn> for String {
    fn from(lsn: Lsn) -> Self {
        lsn.to_string()
    }
}

impl fmt::Display for Lsn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:X}/{:X}", self.0 >> 32, self.0 as u32)
    }
}

/// One run of one PostgreSQL server, as `extract(epoch FROM pg_postmaster_start_time())` spells it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(try_from = "String", into = "String")]
#[schema(value_type = String, pattern = r"^[0-9]{1,12}\.[0-9]{6}$")]
pub struct ServerRun(u64);

/// What an application runs inside a transaction, to wait for its commit afterwards. It names the server,
/// and sees to it that no crash of that server can lose the commit.
pub const NAME_THE_SERVER: &str = "SELECT extract(epoch FROM pg_postmaster_start_time())::text FROM \
    set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'local'), true)";

const ANY_SERVER: &str = "any_server";

/// Which commits a wait is for. After a failover or a restore, another server gives the same LSNs to
/// other commits, so an LSN alone says nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub enum Commits {
    /// All that this server has committed, as in `1767225600.123456`.
    Of(ServerRun),
    /// Those before this place in its log, as in `16/B374D848@1767225600.123456`.
    Before(Lsn, ServerRun),
    /// `any_server`: all of whichever server the feed follows. That confirms no commit in particular.
    OfAnyServer,
}

/// A text that is no [`Commits`], or no [`ServerRun`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "a wait must name its server, like 1767225600.123456. Inside the transaction, run `{NAME_THE_SERVER}`"
)]
pub struct NoServer;

impl FromStr for ServerRun {
    type Err = NoServer;

    fn from_str(text: &str) -> Result<Self, NoServer> {
        let (seconds, micros) = text.split_once('.').ok_or(NoServer)?;
        let digits = [seconds, micros].concat();
        let is_plain = (1..=12).contains(&seconds.len())
            && micros.len() == 6
            && digits.bytes().all(|it| it.is_ascii_digit());
        digits.parse().ok().filter(|_| is_plain).map(Self).ok_or(NoServer)
    }
}

impl TryFrom<String> for ServerRun {
    type Error = NoServer;

    fn try_from(text: String) -> Result<Self, NoServer> {
        text.parse()
    }
}

impl From<ServerRun> for String {
    fn from(server: ServerRun) -> Self {
        server.to_string()
    }
}

impl fmt::Display for ServerRun {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{:06}", self.0 / 1_000_000, self.0 % 1_000_000)
    }
}

impl FromStr for Commits {
    type Err = NoServer;

    fn from_str(text: &str) -> Result<Self, NoServer> {
        Ok(match text.split_once('@') {
            Some((lsn, server)) => Self::Before(lsn.parse().or(Err(NoServer))?, server.parse()?),
            None if text == ANY_SERVER => Self::OfAnyServer,
            None => Self::Of(text.parse()?),
        })
    }
}

impl TryFrom<String> for Commits {
    type Error = NoServer;

    fn try_from(text: String) -> Result<Self, NoServer> {
        text.parse()
    }
}

impl From<Commits> for String {
    fn from(commits: Commits) -> Self {
        match commits {
            Commits::Of(server) => server.to_string(),
            Commits::Before(lsn, server) => format!("{lsn}@{server}"),
            Commits::OfAnyServer => ANY_SERVER.to_owned(),
        }
    }
}

/// A source, and how one node sees its feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceStatus {
    /// Its name.
    pub name: SourceName,
    /// The store that it writes to.
    pub store: Ulid,
    /// Those that it owns, as `type#relation`.
    pub relations: Vec<Name>,
    /// The digest of its feeds' file.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mapping: Option<Name>,
    /// The position of the `claim_source` of the one feed that may write.
    pub claim: Position,
    /// That of its last write. It is absent until that feed has compared the store with the tables.
    pub lsn: Option<Lsn>,
    /// How long ago that feed last spoke to this node, if it has.
    pub heard_ms_ago: Option<u64>,
    /// Every commit that is older than this is in force. It grows while the feed is silent.
    pub lag_ms: u64,
    /// The rows that give no tuple although they should. The feed's log names them.
    pub bad_rows: u64,
    /// Where its tuples are in the database's history, as a feed spells that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub mark: Option<Name>,
    /// Whether the cluster takes a mark, which it does once every node and relay runs release 0.5.
    #[serde(default)]
    pub keeps_marks: bool,
    /// It is there while the feed's server lacks some of that history.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub divergence: Option<Divergence>,
}

/// A feed's server lacks commits that have been in force, so the feed only takes access away.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Divergence {
    /// That server.
    pub server: ServerRun,
    /// The changes that could let somebody in, and are not applied.
    pub held_back: u64,
    /// An `advance_source` with this mark accepts the server's history.
    pub mark: Name,
}

/// `GET /v1/sources`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceList {
    /// By name.
    pub sources: Vec<SourceStatus>,
}

/// `GET /v1/sources/tuples`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SourceTuplesQuery {
    /// Its name.
    pub source: SourceName,
    /// List the tombstones, in place of the live tuples.
    #[serde(default)]
    pub tombstones: bool,
    /// The `next` of the page before.
    pub after: Option<String>,
}

/// `GET /v1/sources/relations`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
pub struct SourceQuery {
    /// Its name.
    pub source: SourceName,
}

/// What the tuples of a source's relations can do. Each is spelled `type#relation`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct SourceRelations {
    /// Those whose tuples can give somebody access.
    pub can_grant: Vec<Name>,
    /// Those whose tuples can take it away, as a block does.
    pub can_deny: Vec<Name>,
}

/// `POST /v1/sources/wait`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct CommitWait {
    /// The source's name.
    pub source: SourceName,
    /// What this gave inside the transaction: `SELECT extract(epoch FROM pg_postmaster_start_time())::text
    /// FROM set_config('synchronous_commit', replace(current_setting('synchronous_commit'), 'off', 'local'), true)`.
    /// An LSN from after the commit and an `@` may come before it. A wait without it is refused. With
    /// `any_server`, it goes by whichever server the feed follows, and confirms no commit in particular.
    #[serde(default, alias = "lsn", skip_serializing_if = "Option::is_none")]
    #[schema(
        value_type = String,
        pattern = r"^(any_server|([0-9A-Fa-f]{1,8}/[0-9A-Fa-f]{1,8}@)?[0-9]{1,12}\.[0-9]{6})$"
    )]
    pub server: Option<Commits>,
}

/// Every commit up to `lsn` is in force.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct CommitInForce {
    /// No less than was asked for.
    pub lsn: Lsn,
    /// What a check can demand with `at_least`.
    #[schema(value_type = String)]
    pub token: Token,
    /// The source's rows that give no tuple although they should, whichever commit wrote them. None
    /// of them could have kept anybody out, or the wait would have failed.
    pub bad_rows: u64,
}

/// `POST /v1/sources/reports`: what a feed tells each node, at least every second.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedReport {
    /// The source's name.
    pub source: SourceName,
    /// The position of this feed's `claim_source`.
    pub claim: Position,
    /// Every commit that is older than this is in force. It is absent until the feed has caught up.
    pub lag_ms: Option<u64>,
    /// The rows that give no tuple although they should.
    pub bad_rows: u64,
    /// The answer to the question in this node's last reply.
    pub answer: Option<FeedAnswer>,
    /// It is there while the feed holds back what gives access.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub divergence: Option<Divergence>,
}

/// What a feed has found since it was asked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct FeedAnswer {
    /// That of the question.
    pub round: u64,
    /// Up to the question's `lsn`, or to the end of the database's log if that comes first.
    pub in_force: CommitInForce,
    /// The one whose log that is. Without it, no wait that names a server succeeds.
    pub server: Option<ServerRun>,
    /// Whether that server has recovered from a crash since it started, and so lost what it had not flushed.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_recovered: bool,
    /// What is not in force all the same.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub gaps: Vec<Gap>,
}

/// Something in a source's tables that its store lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Gap {
    /// If it is only a tuple of this `type#relation`, it fails a wait only if those can keep somebody out.
    pub relation: Option<Name>,
    /// What it is, and what to do about it.
    pub detail: String,
}

/// A node's reply to a report.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedQuestion {
    /// Names this question.
    pub round: u64,
    /// The furthest that anybody waits for at this node. It is absent if nobody does.
    pub lsn: Option<Lsn>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_lsn_is_spelled_as_postgresql_does() {
        assert_eq!("16/b374D848".parse(), Ok(Lsn(0x16_B374_D848)));
        assert_eq!(Lsn(0x1_0000_00A0).to_string(), "1/A0");
        for wrong in ["", "16", "/1", "1/", "+1/1", "1/100000000", "1/2/3", "0x1/1"] {
            assert_eq!(wrong.parse::<Lsn>(), Err(BadLsn), "{wrong}");
        }
    }

    #[test]
    fn a_wait_names_its_server() {
        for right in ["any_server", "1767225600.000450", "1/A0@999999999999.999999"] {
            assert_eq!(String::from(right.parse::<Commits>().unwrap()), right);
        }
        for wrong in ["1/A0", "@1.000000", "1/1@", "1/1@1", "1.5", "1/1@+1.000000", "1/1@.000000"] {
            assert_eq!(wrong.parse::<Commits>(), Err(NoServer), "{wrong}");
        }
    }
}
