//! One proof for a whole request (Q7), and what an event loop needs to wait for any proof.

use inforce_index::{Began, Proof, Readiness};
use inforce_protocol::proof::Contacts;

use super::Cache;
use crate::call::Checks;
use crate::demand::{Demand, Wait};
use crate::error::Refusal;

impl Cache {
    /// Begins a proof that all the checks of one request can share. Call it when the request arrives.
    ///
    /// It never blocks. On a machine that trusts no clock it sends the datagrams, which travel while
    /// the request's other work is done, and each check that starts from [`Proof::began`] is then
    /// local. Anywhere else it does nothing. Never use a proof for a request that arrives later.
    ///
    /// ```no_run
    /// use inforce_worker::{Cache, Demand, Question};
    ///
    /// let cache = Cache::open("/dev/shm/inforce/cache");
    /// let proof = cache.prove();
    /// for ward in ["ward/4", "ward/5"] {
    ///     let (question, mut allowed) = ([Question::new("ana", "read", ward)], [false]);
    ///     cache.conclude(&question, &mut allowed, Demand::default(), &mut proof.began())?;
    /// }
    /// # Ok::<(), inforce_worker::CheckError>(())
    /// ```
    pub fn prove(&self) -> Proof {
        self.source.load().as_ref().map(|it| it.reader.prove()).unwrap_or_default()
    }

    /// Whether the round trip of `proof` has ended, or the lease has. It never blocks.
    pub fn is_proved(&self, proof: &Proof) -> bool {
        let nothing = &mut Checks { questions: &[], allowed: &mut [] };
        !self.honours(proof)
            || self.answer(nothing, None, &mut proof.began()) != Err(Refusal::Unconfirmed)
    }

    /// Blocks until the round trip of `proof` has ended, or the lease has.
    pub fn await_proof(&self, proof: &Proof) {
        let nothing = &mut Checks { questions: &[], allowed: &mut [] };
        let demand = Demand { at_least: None, wait: Wait::NonBlocking };
        if self.honours(proof) {
            _ = self.pursue(nothing, demand, &mut proof.began(), true);
        }
    }

    fn honours(&self, proof: &Proof) -> bool {
        self.source.load().as_ref().is_some_and(|it| it.reader.honours(proof))
    }

    /// What an event loop should wait for, after the check that `began` was [`Refusal::Unconfirmed`].
    ///
    /// There is nothing if the check depends on its agent, as where datagrams are blocked. Then have
    /// another thread [`conclude`](Self::conclude) it.
    pub fn readiness(&self, began: &Began) -> Option<Readiness> {
        self.source.load().as_ref()?.reader.readiness(began)
    }

    /// Whom checks ask for their proofs, if no clock is trusted.
    pub fn contacts(&self) -> Contacts {
        self.source.load().as_ref().map(|it| it.reader.contacts()).unwrap_or_default()
    }

    /// How many proofs by datagram this handle has completed since its cache last loaded.
    pub fn proofs(&self) -> u64 {
        self.source.load().as_ref().map_or(0, |it| it.reader.proofs())
    }
}
