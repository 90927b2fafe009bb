//! The reply to a write, from a cluster or from the fake, as C's structures.

use std::ffi::{CString, c_char, c_int};
use std::ptr::null_mut;

use inforce_api::{ChangesReply, Outcome, ProblemKind, WriteReply, WriteVerdict};
use inforce_edge::catch_panic;

use crate::{Error, OK, put, terminated};

pub(crate) const NOT_APPLIED: c_int = 5;
pub(crate) const UNKNOWN: c_int = 6;

#[repr(C)]
pub(crate) struct Receipt {
    position: u64,
    waited_ms: u64,
    token: [u8; 64],
}

#[repr(C)]
pub(crate) struct Findings {
    verdict: c_int,
    access_remains: bool,
    unavailable: bool,
    changed: usize,
    unchanged: usize,
    still_allowed: usize,
    still_denied: usize,
    now_allowed: usize,
    people_reached: usize,
    reached_nobody: usize,
    unchecked: usize,
    created: [u8; 32],
    json: *mut c_char,
}

pub(crate) struct Failed {
    status: c_int,
    reason: String,
    message: String,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_free_findings(findings: &mut Findings) {
    let json = std::mem::replace(&mut findings.json, null_mut());
    if !json.is_null() {
        // SAFETY: `Findings::of` made it with `into_raw`, and the caller's copy is now null.
        drop(unsafe { CString::from_raw(json) });
    }
}

/// Makes a write, and tells C what became of it.
///
/// # Safety
/// Each pointer is null, or has room for its value.
pub(crate) unsafe fn report(
    write: impl FnOnce() -> Result<ChangesReply, Failed>,
    receipt: *mut Receipt,
    findings: *mut Findings,
    error: *mut Error,
) -> c_int {
    let outcome = catch_panic(|| Ok(write()))
        .unwrap_or_else(|bug| Err(Failed::new(UNKNOWN, bug.reason, bug.message)));
    match outcome {
        Ok(reply) => {
            let WriteReply { position, token, waited_ms, .. } = reply.write;
            if !findings.is_null() {
                // SAFETY: the caller gives room for it.
                unsafe { put(findings, Findings::of(reply)) };
            }
            let token = terminated(&token.to_string());
            // SAFETY: the caller gives room for it, or null.
            unsafe { put(receipt, Receipt { position: position.0, waited_ms, token }) };
            OK
        }
        Err(Failed { status, reason, message }) => {
            // SAFETY: the caller gives room for it, or null.
            unsafe { put(error, Error::new(&reason, &message)) };
            status
        }
    }
}

impl Findings {
    fn of(reply: ChangesReply) -> Self {
        // JSON escapes every NUL.
        let json = CString::new(serde_json::json!(reply).to_string()).unwrap_or_default();
        let receipt = reply.receipt.unwrap_or_default();
        Self {
            verdict: (reply.verdict == WriteVerdict::Verified).into(),
            access_remains: reply.verdict == WriteVerdict::AccessRemains,
            unavailable: reply.receipt_unavailable,
            changed: receipt.changed as usize,
            unchanged: receipt.unchanged.len(),
            still_allowed: receipt.still_allowed.len(),
            still_denied: receipt.still_denied.len(),
            now_allowed: receipt.now_allowed.len(),
            people_reached: receipt.people_reached.unwrap_or(0) as usize,
            reached_nobody: receipt.reached_nobody.len(),
            unchecked: receipt.unchecked.len(),
            created: terminated(&reply.created.map(|id| id.to_string()).unwrap_or_default()),
            json: json.into_raw(),
        }
    }
}

impl Failed {
    pub(crate) fn of(outcome: Outcome, kind: Option<ProblemKind>, message: impl ToString) -> Self {
        let status = if outcome == Outcome::Unknown { UNKNOWN } else { NOT_APPLIED };
        Self::new(status, serde_json::json!(kind).as_str().unwrap_or("no_reply"), message)
    }

    pub(crate) fn new(status: c_int, reason: &str, message: impl ToString) -> Self {
        Self { status, reason: reason.to_owned(), message: message.to_string() }
    }
}
