//! A node's snapshots as a base and deltas, in real files, held to the state that never stopped.

use std::io;
use std::sync::mpsc::{self, Receiver, Sender};

use inforce_audit::Trail;
use inforce_index::{Edge, Id, Relation, Space, Writer};
use inforce_log::{Attachment, Extras, Occasion, Saving};
use inforce_protocol::{Origin, Position};
use inforce_state::State;
use inforce_state::layers::Layers;
use tempfile::TempDir;

use crate::Standalone;

/// The last snapshot of one [`Standalone`].
pub struct Storage {
    /// What that snapshot lists: its layers from the base on, and then the files of idempotency keys.
    pub attachments: Vec<Attachment>,
    /// Told whenever a new base has been written.
    pub asked_again: Receiver<()>,
    ask_again: Sender<()>,
    body: Vec<u8>,
    layers: Layers,
    dir: TempDir,
}

impl Default for Storage {
    fn default() -> Self {
        // Each file is synced, which a random test cannot afford on a disk.
        let dir = TempDir::new_in("/dev/shm").or_else(|_| TempDir::new()).expect("there is room");
        let (ask_again, asked_again) = mpsc::channel();
        let layers = Layers::default();
        Self { attachments: Vec::new(), asked_again, ask_again, body: Vec::new(), layers, dir }
    }
}

impl Storage {
    /// Takes a snapshot.
    pub fn save(&mut self, machine: &mut Standalone) -> io::Result<()> {
        let saving = self.pin(machine, false);
        self.write(saving)
    }

    /// The first half of that.
    pub fn pin(&mut self, machine: &mut Standalone, is_anew: bool) -> Saving {
        let ask_again = self.ask_again.clone();
        let occasion = Occasion { is_anew, ask_again: Box::new(move || _ = ask_again.send(())) };
        self.layers.save(&mut machine.state, || Ok(Trail::default()), occasion)
    }

    /// The second.
    pub fn write(&mut self, Saving { attachments, state }: Saving) -> io::Result<()> {
        self.attachments = attachments(self.dir.path())?;
        self.body.clear();
        state(&mut self.body)
    }

    /// Panics unless the last snapshot, of this position, gives the very state of `machine`.
    pub fn check(&self, machine: &Standalone) -> io::Result<()> {
        assert_same(&State::restore_with(&self.body[..], self.extras())?.0, &machine.state)
    }

    /// The same, and has `machine` go on from that snapshot.
    pub fn restart(&mut self, machine: &mut Standalone) -> io::Result<()> {
        let extras = self.extras();
        let (restored, _) = self.layers.restore(&self.body[..], extras)?;
        assert_same(&restored, &machine.state)?;
        machine.state = restored;
        Ok(())
    }

    fn extras(&self) -> Extras {
        Extras { founding: None, attachments: self.attachments.clone() }
    }
}

fn assert_same(restored: &State, running: &State) -> io::Result<()> {
    for ((part, restored), (_, running)) in parts(restored)?.iter().zip(&parts(running)?) {
        assert!(restored == running, "a base and its deltas have not given {part}");
    }
    Ok(())
}

/// All that a whole snapshot holds. The regions are spelled out, since leaves may be cut in other ways.
fn parts(state: &State) -> io::Result<[(&'static str, Vec<u8>); 4]> {
    let mut whole = Vec::new();
    state.snapshot(|| Ok(Trail::default()))(&mut whole)?;
    let mut ledger = Vec::new();
    state.ledger.snapshot().write(&mut ledger)?;
    let after_ledger = zstd::decode_all(&whole[..])?.split_off(ledger.len());
    let start = ledger.windows(8).position(|it| it == b"inforceS").expect("a region follows");
    let regions = ledger.split_off(start);
    let mut regions = &regions[..];
    Ok([
        ("the ledger's own part", ledger),
        ("the index", spelled_out(&mut regions)),
        ("the reverse index", spelled_out(&mut regions)),
        ("what follows the ledger", after_ledger),
    ])
}

fn spelled_out(snapshot: &mut &[u8]) -> Vec<u8> {
    let mut region = Writer::in_process(Origin(1)).expect("there is memory");
    region.load(snapshot, Position(1)).expect("it has just been written");
    let view = region.view();
    let ids = |space| (0..view.id_limit(space)).map(Id);
    let names = Space::ALL.map(|space| Vec::from_iter(ids(space).map(|id| view.name(space, id))));
    let sets = Relation::ALL.into_iter().flat_map(|relation| {
        ids(relation.space()).map(move |owner| Edge::link(relation, owner, Id(0)))
    });
    let edges = Vec::from_iter(sets.flat_map(|first| view.lifetimes_from(first)));
    format!("{names:?} {edges:?}").into()
}
