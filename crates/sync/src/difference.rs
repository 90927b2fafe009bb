//! Comparing the tuples that a source's rows give with those that its store has.

use anyhow::{Context, Result, anyhow};
use inforce_api::client::Client;
use inforce_api::{Divergence, ListedTuple, PageSize, Timestamp, TuplesPage, TuplesQuery};
use serde::Serialize;

use crate::catalog::Layout;
use crate::database::{BEGIN, Connection, Database};
use crate::history::Mark;
use crate::source::Source;
use crate::tuples::{BadRow, End, Key, Tuples};

/// A tuple of the source's store.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[expect(missing_docs, reason = "the type's comment explains its fields")]
pub struct Fact {
    pub user: String,
    pub relation: String,
    pub object: String,
}

/// One change that would make the store agree with the tables.
#[derive(Debug, Serialize)]
#[serde(tag = "change", rename_all = "snake_case")]
#[expect(missing_docs, reason = "each variant's comment explains its fields")]
pub enum Difference {
    /// A row gives this tuple, and the store lacks it.
    Add {
        #[serde(flatten)]
        tuple: Fact,
        expires_at: Option<Timestamp>,
    },
    /// The store has this tuple with another expiry than its rows give, or under a condition.
    Rewrite {
        #[serde(flatten)]
        tuple: Fact,
        expires_at: Option<Timestamp>,
    },
    /// No row gives this tuple. If it `can_deny`, removing it may let somebody in.
    Remove {
        #[serde(flatten)]
        tuple: Fact,
        can_deny: bool,
    },
}

/// How a source's tables and its store differ.
#[derive(Debug, Default, Serialize)]
pub struct Comparison {
    /// How many rows were read.
    pub rows: u64,
    /// How many tuples agree.
    pub same: u64,
    /// Those that do not.
    pub differences: Vec<Difference>,
    /// The rows that give no tuple although they should.
    pub bad_rows: Vec<BadRow>,
    /// It is there if the feed holds back those differences that could let somebody in.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub divergence: Option<Divergence>,
}

/// How the store differs in one tuple.
#[derive(Clone, Copy)]
pub(crate) enum Drift {
    Missing(End),
    Altered { held: End, end: End },
    Stray { held: End, can_deny: bool },
}

/// Reads the tables and then the store, and changes neither.
pub async fn compare(source: &Source, nodes: &Client) -> Result<Comparison> {
    let mut comparison = Comparison::default();
    let mut tuples = Tuples::default();
    let status = nodes.sources().await?.sources.into_iter().find(|it| it.name == source.name());
    let followed = status.as_ref().and_then(|it| {
        let mark = it.divergence.as_ref().map(|it| &it.mark).or(it.mark.as_ref())?;
        Some(Mark::read(mark).server)
    });
    let database = connect(source, followed).await?;
    let divergence = status.and_then(|it| it.divergence);
    comparison.divergence = divergence.filter(|it| it.server.to_string() == database.server);
    database.batch_execute(BEGIN).await?;
    for layout in Layout::of(source, &database).await? {
        let read = database.read(&layout, |row| tuples.add(source, &layout, row));
        comparison.rows += read.await.with_context(|| format!("cannot read {}", layout.name))?;
    }
    drop(database);
    let page = async |tombstones, after| {
        let store = source.store.clone();
        let query = TuplesQuery { store, object: None, tombstones, after, limit: PageSize::MAX };
        Ok(nodes.tuples(&query).await?)
    };
    let mut drifts = Vec::new();
    let note = |key, drift| drifts.push((key, drift));
    comparison.same = find_drift(source, &mut tuples, nodes, page, note).await?;
    drifts.sort_unstable_by(|one, other| one.0.cmp(&other.0));
    comparison.differences.extend(drifts.into_iter().map(|(key, drift)| {
        let [user, relation, object] = key.names().map(str::to_owned);
        let tuple = Fact { user, relation, object };
        match drift {
            Drift::Missing(end) => Difference::Add { tuple, expires_at: end.time() },
            Drift::Altered { end, .. } => Difference::Rewrite { tuple, expires_at: end.time() },
            Drift::Stray { can_deny, .. } => Difference::Remove { tuple, can_deny },
        }
    }));
    comparison.bad_rows = tuples.unreported;
    Ok(comparison)
}

/// To the server that the feed has last `followed`, or else to the first that answers.
async fn connect(source: &Source, followed: Option<String>) -> Result<Connection> {
    let mut chosen = Err(anyhow!("the connection string names no host"));
    for host in Database::hosts_of(source)? {
        match host.connect().await {
            Ok(found) if followed.as_ref().is_none_or(|it| *it == found.server) => {
                return Ok(found);
            }
            other if chosen.is_err() => chosen = other,
            _ => {}
        }
    }
    chosen
}

/// Holds the store's tuples, which `page` lists, or their tombstones if it is given true, against `tuples`. It returns how many agree.
pub(crate) async fn find_drift(
    source: &Source,
    tuples: &mut Tuples,
    nodes: &Client,
    page: impl AsyncFn(bool, Option<String>) -> Result<TuplesPage>,
    mut note: impl FnMut(Key, Drift),
) -> Result<u64> {
    let began = End::at(nodes.time().await?);
    let mut same = 0;
    let mut next = Some((false, None));
    while let Some((tombstones, after)) = next {
        let listed = page(tombstones, after).await?;
        for ListedTuple { tuple, can_deny, is_bound, .. } in listed.tuples {
            if !source.maps(&tuple.relation, &tuple.object) {
                continue;
            }
            let key = Key::new([&tuple.user, &tuple.relation, &tuple.object]);
            let held = tuple.expires_at.map_or(End::NEVER, End::at);
            // An offboarding has left it. If a row still gives the tuple, that counts as missing.
            if tombstones && tuples.end_of(&key).is_some_and(|it| it > began) {
                continue;
            }
            match tuples.strike_off(&key).filter(|_| !tombstones) {
                Some(end) if end == held && tuple.condition.is_none() => same += 1,
                Some(end) if end > began => note(key, Drift::Altered { held, end }),
                // It comes and goes with the directory.
                _ if is_bound => {}
                _ => note(key, Drift::Stray { held, can_deny }),
            }
        }
        next =
            listed.next.map(|it| (tombstones, Some(it))).or((!tombstones).then_some((true, None)));
    }
    // Read last, so that a tuple which has expired meanwhile does not count as missing.
    let now = End::at(nodes.time().await?);
    let missing = tuples.unlisted().filter(|&(_, end)| end > now);
    missing.for_each(|(key, end)| note(key.clone(), Drift::Missing(end)));
    Ok(same)
}
