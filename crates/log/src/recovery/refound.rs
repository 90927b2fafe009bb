//! Founds the cluster anew from one node's log, for a skip (S1) or a forced excuse (D4).
//!
//! As after a restore, the state is made once and has a new history. So every other node copies it
//! (D8), and every cache loads again (H1).
//!
//! There is no working log to record the operator's act in. So the founder has its machine apply that act
//! as if it were an entry, and it reaches the other nodes inside the new history's first snapshot. The
//! history then cannot exist without its record.

use std::io;
use std::sync::Arc;

use openraft::LogIdOptionExt;

use crate::disk::{DataDir, Disk, Edit, Header, off_thread};
use crate::history::HistoryId;
use crate::poison::Marker;
use crate::repair::Report;
use crate::run::Run;
use crate::types::{Addresses, Vote, committed, log_id, position};
use crate::{Body, Committed, Excusal, Machine, Occasion, Skipped};

/// Why the cluster is founded anew.
#[derive(Debug)]
pub(crate) enum Cause {
    Skip(Vec<Skipped>),
    Excuse(Excusal),
}

impl Run {
    /// Replaces the node's log in one rename. Until then a crash leaves everything as it was.
    pub(crate) async fn refound(
        &self,
        dir: &DataDir,
        old: &Disk,
        marker: &Arc<Marker>,
        mut machine: Box<dyn Machine>,
        history: HistoryId,
        cause: Cause,
    ) -> io::Result<Box<dyn Machine>> {
        tracing::warn!(?cause, "an operator has asked to found the cluster anew from this log");
        let place = dir.clone();
        let disk = old.clone();
        let marker = marker.clone();
        // The others copy only a voter's log, so a founder that was leaving the roster stays in it.
        let founder =
            Report::new(self.id, &old.contents()).electorate.voters.remove_entry(&self.name);
        let stamp = self.stamp();
        let written = off_thread(move || {
            let header = match cause {
                Cause::Skip(skipped) => replay(&disk, &marker, &mut *machine, &skipped)?,
                Cause::Excuse(excusal) => {
                    let header = replay(&disk, &marker, &mut *machine, &[])?;
                    extend(header, &mut *machine, Body::Excused { stamp, excusal })?
                }
            };
            let members = header.members.membership();
            let voters = members.get_joint_config().last().into_iter().flatten();
            let voters = voters.filter_map(|name| Some((*name, members.get_node(name)?.clone())));
            let header =
                header.refounded(founder.into_iter().chain(voters).collect::<Addresses>(), history);
            let copy = place.begin_copy()?;
            let snapshot = copy.draft()?.save(header, machine.snapshot(Occasion::anew()))?;
            io::Result::Ok((machine, copy, snapshot))
        });
        let (machine, copy, snapshot) = written.await?;
        let term = snapshot.header.last.map_or(0, |id| id.leader_id.term);
        copy.write(Edit::Join(history));
        copy.write(Edit::Vote(Vote::new(term, self.name)));
        copy.start_from(snapshot).await?;
        let dir = dir.clone();
        let old = old.clone();
        let swapped = off_thread(move || {
            old.close();
            dir.swap_in(&copy)
        });
        let new = swapped.await?;
        self.join(history);
        *self.disk.lock() = Some(new);
        Ok(machine)
    }
}

/// Applies `body` at the position after `header`. It passes by the marker, since no skip could name it.
fn extend(header: Header, machine: &mut dyn Machine, body: Body) -> io::Result<Header> {
    let term = header.last.map_or(0, |id| id.leader_id.term);
    let last = Some(log_id(term, header.last.next_index()));
    machine.apply(&[Committed { position: position(last), term, body }], &|| ())?;
    Ok(Header { last, ..header })
}

/// Applies the whole log. Its end may not be committed, but then nobody was told that it failed.
fn replay(
    disk: &Disk,
    marker: &Marker,
    machine: &mut dyn Machine,
    skipped: &[Skipped],
) -> io::Result<Header> {
    let mut header = Header::default();
    if let Some(snapshot) = disk.snapshot()? {
        machine.restore(&mut snapshot.body(), snapshot.extras())?;
        header = snapshot.header;
    }
    let entries: Vec<_> =
        disk.contents().entries(header.last.next_index()..u64::MAX).cloned().collect();
    for (nth, entry) in entries.iter().enumerate() {
        header.advance(entry);
        let mut entry = committed(entry.clone());
        if let Some(skipped) = skipped.iter().find(|it| it.position == entry.position)
            && let Body::Proposed { stamp, command: Some(command) } = &entry.body
        {
            let later = Vec::from_iter(entries[nth + 1..].iter().cloned().map(committed));
            let request = machine.prepare_skip(command, &later);
            inforce_files::write(&skipped.file, [command.clone(), request].concat())?;
            entry.body = Body::Skipped { stamp: *stamp, skipped: skipped.clone() };
        }
        marker.replay(machine, entry)?;
    }
    Ok(header)
}
