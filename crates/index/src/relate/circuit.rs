//! The part of a store that one check has explored, as a circuit of three-valued gates.
//!
//! Each operator of each relation on each object is one gate, however many ways lead to it. A gate
//! *settles* once, when its inputs so far leave it only one value, and then tells its readers. So
//! every wire is crossed once, and a cycle is only some gates that wait for each other: see [`cycles`].

mod cycles;

use std::ops::{Index, IndexMut};

use inforce_model::Step;
use smallvec::{SmallVec, smallvec};

use super::{Goal, Recorder, Truth};

/// A larger circuit moves to the heap.
const INLINE: usize = 256;

/// Gates are numbered in the order in which they open.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct GateId(u32);

impl GateId {
    /// The gate of the check's own relation and object.
    pub const ROOT: Self = Self(0);

    /// How many gates opened before it.
    pub const fn place(self) -> usize {
        self.0 as usize
    }
}

/// How a gate reads another.
#[derive(Clone, Copy)]
pub(super) enum Reading {
    /// Through a tuple that counts as this much, or as it is if that is `Yes`.
    Through(Truth),
    /// As what an exclusion subtracts.
    Negated,
}

impl Reading {
    fn of(self, operand: Truth) -> Truth {
        match self {
            Self::Through(tuple) => tuple.and(operand),
            Self::Negated => operand.not(),
        }
    }
}

#[derive(Clone, Copy)]
struct Gate {
    is_union: bool,
    so_far: Truth,
    is_settled: bool,
    /// Whether the root was waiting for it at the last [survey](Circuit::survey), or it is newer.
    is_needed: bool,
    /// Its wires from unsettled gates, and its holds.
    pending: u32,
    /// The heads of the lists of wires that leave it, and that enter it.
    first_reader: Option<u32>,
    first_input: Option<u32>,
}

impl Gate {
    fn absorb(&mut self, truth: Truth) {
        self.so_far = if self.is_union { self.so_far.or(truth) } else { self.so_far.and(truth) };
    }

    fn is_ready(&self) -> bool {
        !self.is_settled && (self.pending == 0 || self.so_far == Truth::of(self.is_union))
    }
}

/// Joins a gate that had not settled to one that reads it.
#[derive(Clone, Copy)]
struct Wire {
    operand: GateId,
    reader: GateId,
    reading: Reading,
    next_reader: Option<u32>,
    next_input: Option<u32>,
}

struct Gates(SmallVec<[Gate; INLINE]>);

impl Index<GateId> for Gates {
    type Output = Gate;

    #[inline]
    fn index(&self, gate: GateId) -> &Gate {
        &self.0[gate.place()]
    }
}

impl IndexMut<GateId> for Gates {
    #[inline]
    fn index_mut(&mut self, gate: GateId) -> &mut Gate {
        &mut self.0[gate.place()]
    }
}

type Worklist = SmallVec<[GateId; INLINE]>;

pub(super) struct Circuit<'a, R> {
    pub(super) recorder: &'a mut R,
    gates: Gates,
    wires: SmallVec<[Wire; INLINE]>,
}

impl<'a, R: Recorder> Circuit<'a, R> {
    #[inline]
    pub(super) fn new(recorder: &'a mut R) -> Self {
        Self { recorder, gates: Gates(SmallVec::new()), wires: SmallVec::new() }
    }

    /// A gate for an operator of `goal`. The caller has a [hold](Self::hold) on it.
    #[inline]
    pub(super) fn open(&mut self, goal: Goal, operator: Step) -> GateId {
        let is_union = !matches!(operator, Step::All { .. } | Step::But { .. });
        self.recorder.open(goal, operator);
        self.gates.0.push(Gate {
            is_union,
            so_far: Truth::of(!is_union),
            is_settled: false,
            is_needed: true,
            pending: 1,
            first_reader: None,
            first_input: None,
        });
        GateId(self.gates.0.len() as u32 - 1)
    }

    /// Says that more inputs may come, until the matching [`release`](Self::release).
    #[inline]
    pub(super) fn hold(&mut self, gate: GateId) {
        self.gates[gate].pending += 1;
    }

    #[inline]
    pub(super) fn release(&mut self, gate: GateId) {
        self.update(gate, |it| it.pending -= 1);
    }

    /// Gives `gate` an input whose value is known.
    #[inline]
    pub(super) fn feed(&mut self, gate: GateId, truth: Truth) {
        self.update(gate, |it| it.absorb(truth));
    }

    /// Makes `operand` an input of `reader`.
    #[inline(always)]
    pub(super) fn connect(&mut self, operand: GateId, reader: GateId, reading: Reading) {
        match self.truth(operand) {
            Some(truth) => self.feed(reader, reading.of(truth)),
            None => self.wire(operand, reader, reading),
        }
    }

    fn wire(&mut self, operand: GateId, reader: GateId, reading: Reading) {
        let wire = self.wires.len() as u32;
        let next_reader = self.gates[operand].first_reader.replace(wire);
        let next_input = self.gates[reader].first_input.replace(wire);
        self.wires.push(Wire { operand, reader, reading, next_reader, next_input });
        self.hold(reader);
    }

    /// The value of `gate`, if it has settled.
    #[inline]
    pub(super) fn truth(&self, gate: GateId) -> Option<Truth> {
        let gate = &self.gates[gate];
        gate.is_settled.then_some(gate.so_far)
    }

    /// Whether more inputs to `gate` could change the answer, for all that the last survey tells.
    #[inline]
    pub(super) fn is_needed(&self, gate: GateId) -> bool {
        let gate = &self.gates[gate];
        gate.is_needed && !gate.is_settled
    }

    /// How many gates and wires a pass over it reads.
    pub(super) fn size(&self) -> usize {
        self.gates.0.len() + self.wires.len()
    }

    /// Finds out which gates the root is still waiting for.
    pub(super) fn survey(&mut self) {
        self.gates.0.iter_mut().for_each(|gate| gate.is_needed = false);
        let mut unvisited: Worklist = smallvec![GateId::ROOT];
        while let Some(id) = unvisited.pop() {
            let gate = &mut self.gates[id];
            if !gate.is_settled && !std::mem::replace(&mut gate.is_needed, true) {
                unvisited.extend(inputs(&self.wires, gate).map(|wire| wire.operand));
            }
        }
    }

    #[inline]
    fn update(&mut self, id: GateId, change: impl FnOnce(&mut Gate)) {
        let gate = &mut self.gates[id];
        if gate.is_settled {
            return;
        }
        change(gate);
        if gate.is_ready() {
            gate.is_settled = true;
            self.recorder.settle(id, gate.so_far);
            if gate.first_reader.is_some() {
                self.tell_readers(id);
            }
        }
    }

    /// Passes on the value of a gate that has just settled, and of all that settle because of it.
    fn tell_readers(&mut self, first: GateId) {
        let mut untold = Worklist::new();
        let mut next = Some(first);
        while let Some(id) = next {
            let operand = self.gates[id];
            for wire in readers(&self.wires, &operand) {
                let reader = &mut self.gates[wire.reader];
                if reader.is_settled {
                    continue;
                }
                reader.absorb(wire.reading.of(operand.so_far));
                reader.pending -= 1;
                if reader.is_ready() {
                    reader.is_settled = true;
                    self.recorder.settle(wire.reader, reader.so_far);
                    untold.push(wire.reader);
                }
            }
            next = untold.pop();
        }
    }
}

fn readers<'w>(wires: &'w [Wire], gate: &Gate) -> impl Iterator<Item = &'w Wire> + use<'w> {
    let wire = |place: Option<u32>| place.map(|it| &wires[it as usize]);
    std::iter::successors(wire(gate.first_reader), move |last| wire(last.next_reader))
}

fn inputs<'w>(wires: &'w [Wire], gate: &Gate) -> impl Iterator<Item = &'w Wire> + use<'w> {
    let wire = |place: Option<u32>| place.map(|it| &wires[it as usize]);
    std::iter::successors(wire(gate.first_input), move |last| wire(last.next_input))
}
