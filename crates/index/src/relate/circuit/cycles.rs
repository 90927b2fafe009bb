//! Settles gates that wait only for each other, by the *well-founded semantics* of logic programs.
//!
//! A gate is *unfounded* if it could hold only because it holds, like staff of two units that are
//! each other's parent. It is `No`. If every waiting gate is founded, then the cycles run through
//! exclusions, as when whoever reads is blocked. Those have no answer, and are `Undecided`.

use smallvec::SmallVec;

use super::{Circuit, Gate, GateId, INLINE, Reading, Worklist, inputs, readers};
use crate::relate::{Recorder, Truth};

impl<R: Recorder> Circuit<'_, R> {
    /// Settles at least one gate. It must follow a survey, and no needed gate may have a hold.
    pub(in crate::relate) fn break_cycles(&mut self) {
        let unfounded = self.unfounded();
        if unfounded.is_empty() {
            self.settle_all(&self.needed().collect::<Worklist>(), self.doubt());
        } else {
            self.settle_all(&unfounded, Truth::No);
        }
    }

    /// Works upwards from the gates that could hold if every doubt went their way.
    fn unfounded(&self) -> Worklist {
        let mut missing: SmallVec<[usize; INLINE]> =
            self.gates.0.iter().map(|gate| self.supports_needed(gate)).collect();
        let mut founded: Worklist = self.needed().filter(|it| missing[it.place()] == 0).collect();
        while let Some(gate) = founded.pop() {
            for wire in readers(&self.wires, &self.gates[gate]) {
                let missing = &mut missing[wire.reader.place()];
                if *missing > 0 && matches!(wire.reading, Reading::Through(_)) {
                    *missing -= 1;
                    founded.extend(
                        (*missing == 0).then_some(wire.reader).filter(|&it| self.is_needed(it)),
                    );
                }
            }
        }
        self.needed().filter(|it| missing[it.place()] > 0).collect()
    }

    /// How many of the operands that `gate` waits for must be founded, before it is.
    fn supports_needed(&self, gate: &Gate) -> usize {
        if gate.is_union {
            return usize::from(gate.so_far == Truth::No);
        }
        let awaited = inputs(&self.wires, gate).filter(|wire| self.is_needed(wire.operand));
        awaited.filter(|wire| matches!(wire.reading, Reading::Through(_))).count()
    }

    /// `Undecided`, unless an error has entered the waiting gates and could have decided them.
    fn doubt(&self) -> Truth {
        let absorbed = self.needed().map(|gate| self.gates[gate].so_far);
        let awaited =
            self.wires.iter().filter(|it| self.is_needed(it.operand) && self.is_needed(it.reader));
        let on_the_way = awaited.map(|wire| wire.reading.of(Truth::Undecided));
        absorbed.chain(on_the_way).filter(|&it| it != Truth::Yes).fold(Truth::Undecided, Truth::or)
    }

    /// The newest go first, so that a reason for a gate can draw on those for its operands.
    fn settle_all(&mut self, gates: &[GateId], truth: Truth) {
        for &gate in gates.iter().rev() {
            self.update(gate, |it| {
                it.so_far = truth;
                it.pending = 0;
            });
        }
    }

    fn needed(&self) -> impl Iterator<Item = GateId> {
        (0..self.gates.0.len() as u32).map(GateId).filter(|&gate| self.is_needed(gate))
    }
}
