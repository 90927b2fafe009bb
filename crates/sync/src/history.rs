//! Where a source's tuples are in its database's history, and whether a server has all of that.
//!
//! Each write of a feed leaves a *mark* with the nodes. A server that lacks what led up to it would bring
//! back what has been revoked. Timelines tell that of a standby that lagged, or of a primary that has been
//! replaced. A disk that is put back keeps its timeline, and soon has the same LSNs again. So the mark
//! also names a *witness*, which is the last commit that the feed has taken from the stream. Such a
//! server either has no slot, or one from before the witness, whose stream then lacks it.

use std::fmt;

use anyhow::{Context, Result, anyhow, ensure};
use inforce_api::{Lsn, Name};

use crate::database::{Connection, Database, promptly};
use crate::wire::{ServerError, Wire};

const SETTINGS: &str = "SELECT current_setting('server_version_num')::int, current_setting('wal_level'),
    (SELECT oid FROM pg_database WHERE datname = current_database()),
    EXISTS (SELECT FROM pg_replication_slots WHERE slot_name = $1::text::name AND database = current_database()
        AND wal_status <> 'lost' AND restart_lsn IS NOT NULL)";

const NO_SERVER: &str = "none";

/// Two standbys that are promoted can take the same number, so it goes with its beginning.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
struct Timeline {
    number: u32,
    begins: Lsn,
}

/// One commit. Its time tells it from any other that has come to end at the same place.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Witness {
    pub(crate) end: Lsn,
    pub(crate) time: u64,
}

/// The default is in no server's history, and stands for one that cannot be read.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct Mark {
    /// PostgreSQL's system identifier, and the database's `oid`.
    system: String,
    timeline: Timeline,
    pub(crate) lsn: Lsn,
    /// The run of the server that it was made on.
    pub(crate) server: String,
    pub(crate) witness: Witness,
    /// The state of the publication, which every transaction from before it had ended by then.
    pub(crate) publication: String,
    /// A server with its timeline has been found to lack it. That one soon looks like any other.
    pub(crate) is_ambiguous: bool,
}

impl Mark {
    pub(crate) fn read(text: &str) -> Self {
        let parse = || {
            let [system, number, begins, lsn, server, end, time, publication, is_ambiguous] =
                *Vec::from_iter(text.split(' ')).as_slice()
            else {
                return None;
            };
            Some(Self {
                system: system.to_owned(),
                timeline: Timeline { number: number.parse().ok()?, begins: begins.parse().ok()? },
                lsn: lsn.parse().ok()?,
                server: server.to_owned(),
                witness: Witness { end: end.parse().ok()?, time: time.parse().ok()? },
                publication: publication.to_owned(),
                is_ambiguous: is_ambiguous.parse().ok()?,
            })
        };
        parse().unwrap_or_default()
    }

    pub(crate) fn spelled(&self) -> Name {
        let Self { system, timeline, lsn, server, witness, publication, is_ambiguous } = self;
        let Timeline { number, begins } = timeline;
        let Witness { end, time } = witness;
        let text = format!(
            "{system} {number} {begins} {lsn} {server} {end} {time} {publication} {is_ambiguous}"
        );
        Name::new(text).expect("a few numbers are a name")
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} on timeline {} of {}", self.lsn, self.timeline.number, self.system)
    }
}

/// What a primary had when the feed connected.
#[derive(Clone)]
pub(crate) struct History {
    /// The end of its log.
    pub(crate) end: Mark,
    /// The timelines that it has come by, and where it left each.
    ancestors: Vec<(Timeline, Lsn)>,
    has_slot: bool,
}

impl History {
    async fn of(database: &Connection, wire: &mut Wire, oid: u32, has_slot: bool) -> Result<Self> {
        let identity = wire.row("IDENTIFY_SYSTEM").await?;
        let [system, number, lsn, ..] = identity.as_slice() else {
            return Err(anyhow!("PostgreSQL does not identify itself"));
        };
        let number = number.parse()?;
        let file = match number {
            1 => String::new(),
            _ => match wire.row(&format!("TIMELINE_HISTORY {number}")).await {
                Ok(mut row) => row.pop().unwrap_or_default(),
                // Some copies are made without it.
                Err(error) if error.downcast_ref().is_some_and(ServerError::is_missing_file) => {
                    wire.until_ready().await.map(|()| String::new())?
                }
                Err(error) => return Err(error),
            },
        };
        let ancestors = ancestors(&file);
        let timeline = Timeline { number, begins: ancestors.last().map_or(Lsn(0), |it| it.1) };
        let end = Mark {
            system: format!("{system}/{oid}"),
            timeline,
            lsn: lsn.parse()?,
            server: database.server.clone(),
            ..Mark::default()
        };
        Ok(Self { end, ancestors, has_slot })
    }

    /// Whether it has every commit up to `mark`, as far as can be told without its stream.
    pub(crate) fn reaches(&self, mark: &Mark) -> bool {
        if mark.system != self.end.system {
            false
        } else if mark.server == self.end.server {
            true
        } else if mark.is_ambiguous {
            false
        } else if mark.timeline == self.end.timeline {
            // A slot outlasts a crash, but is in no base backup.
            mark.lsn <= self.end.lsn && self.has_slot
        } else {
            self.ancestors.iter().any(|&(it, left_at)| it == mark.timeline && mark.lsn <= left_at)
        }
    }

    /// What must take the place of a `mark` that it lacks, before anything of it is put in force.
    pub(crate) fn amended(&self, mark: &Mark) -> Option<Mark> {
        let ambiguous = Mark { is_ambiguous: true, ..mark.clone() };
        if mark.system != self.end.system {
            None
        } else if mark.timeline.number < self.end.timeline.number {
            // The primary that it has replaced will lack what it takes away, even if that one still runs.
            Some(Mark { timeline: self.end.timeline, server: NO_SERVER.to_owned(), ..ambiguous })
        } else {
            // It may come to reach the mark by merely going on.
            (mark.timeline == self.end.timeline && !mark.is_ambiguous).then_some(ambiguous)
        }
    }

    /// Whether a promotion has come between it and `mark`, so that it is a primary that was replaced.
    pub(crate) fn is_older(&self, mark: &Mark) -> bool {
        mark.system == self.end.system && self.end.timeline.number < mark.timeline.number
    }
}

/// Each line of a history file has a timeline's number, where it was left, and why.
fn ancestors(file: &str) -> Vec<(Timeline, Lsn)> {
    let mut begins = Lsn(0);
    let lines = file.lines().filter_map(|line| {
        let mut words = line.split_whitespace();
        let number = words.next()?.parse().ok()?;
        let left_at = words.next()?.parse().ok()?;
        Some((Timeline { number, begins: std::mem::replace(&mut begins, left_at) }, left_at))
    });
    lines.collect()
}

/// A server that takes writes, and can be followed.
pub(crate) struct Primary {
    pub(crate) host: Database,
    pub(crate) connection: Connection,
    pub(crate) wire: Wire,
    pub(crate) history: History,
}

impl Primary {
    /// The first of the hosts that reaches `mark`, or else the first that no other has replaced.
    pub(crate) async fn choose(
        hosts: &[Database],
        slot: &str,
        mark: Option<&Mark>,
    ) -> Result<Self> {
        let mut chosen: Result<Self> = Err(anyhow!("the connection string names no host"));
        for host in hosts {
            match Self::at(host, slot).await {
                Ok(found) if mark.is_none_or(|it| found.history.reaches(it)) => return Ok(found),
                Ok(found)
                    if chosen.as_ref().is_ok_and(|it| it.history.is_older(&found.history.end)) =>
                {
                    chosen = Ok(found);
                }
                other if chosen.is_err() => chosen = other,
                _ => {}
            }
        }
        chosen
    }

    async fn at(host: &Database, slot: &str) -> Result<Self> {
        let connection = host.connect().await?;
        let settings =
            promptly(async { Ok(connection.query_one(SETTINGS, &[&slot]).await?) }).await?;
        ensure!(settings.get::<_, i32>(0) >= 140_000, "the feed needs PostgreSQL 14 or later");
        ensure!(
            settings.get::<_, &str>(1) == "logical",
            "the feed needs `wal_level = logical` in PostgreSQL"
        );
        let mut wire = host.replicate(&connection).await?;
        let history =
            promptly(History::of(&connection, &mut wire, settings.get(2), settings.get(3)));
        let history = history.await.context("cannot read PostgreSQL's timelines")?;
        Ok(Self { host: host.clone(), connection, wire, history })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_server_reaches_only_the_marks_on_its_way() {
        let mark = |place: &str| Mark::read(&format!("7/5 {place} 1.000000 0/0 0 9 false"));
        let history = History {
            end: Mark { server: "2.000000".to_owned(), ..mark("4 0/300 0/400") },
            ancestors: ancestors("1\t0/100\tno recovery target specified\n\n2\t0/300\tat a time\n"),
            has_slot: true,
        };
        for place in ["1 0/0 0/100", "2 0/100 0/300", "4 0/300 0/400"] {
            assert!(history.reaches(&mark(place)), "{place}");
            assert_eq!(Mark::read(&mark(place).spelled()), mark(place));
            assert!(!history.reaches(&Mark { is_ambiguous: true, ..mark(place) }), "{place}");
        }
        for place in
            ["1 0/0 0/101", "2 0/90 0/95", "3 0/200 0/250", "4 0/300 0/401", "5 0/350 0/360", "?"]
        {
            assert!(!history.reaches(&mark(place)), "{place}");
        }
    }
}
