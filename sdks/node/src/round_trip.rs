//! Waiting for a check's round trip off the event loop, and the note of when that check began.

use std::sync::Arc;

use inforce_edge::{Began, Handle};
use napi::bindgen_prelude::{AsyncTask, External};
use napi::{Env, Task};
use napi_derive::napi;

/// Resolves once the check that `began` then is no longer `unconfirmed`.
#[napi]
pub fn await_round_trip(cache: &External<Arc<Handle>>, began: Vec<u32>) -> AsyncTask<RoundTrip> {
    AsyncTask::new(RoundTrip { cache: Arc::clone(cache), began: from_js(&began) })
}

/// That wait, for a thread of Node's pool.
pub struct RoundTrip {
    cache: Arc<Handle>,
    began: Began,
}

impl Task for RoundTrip {
    type Output = ();
    type JsValue = ();

    fn compute(&mut self) -> napi::Result<()> {
        inforce_edge::await_round_trip(&self.cache, self.began);
        Ok(())
    }

    fn resolve(&mut self, _: Env, (): ()) -> napi::Result<()> {
        Ok(())
    }
}

/// In halves of words, since JavaScript's numbers have 53 bits.
pub(crate) fn to_js(began: Began) -> Vec<u32> {
    <[u64; 4]>::from(began)
        .into_iter()
        .flat_map(|word| [word as u32, (word >> 32) as u32])
        .collect()
}

pub(crate) fn from_js(halves: &[u32]) -> Began {
    let mut words = [0; 4];
    for (word, &[low, high]) in words.iter_mut().zip(halves.as_chunks().0) {
        *word = u64::from(high) << 32 | u64::from(low);
    }
    words.into()
}
