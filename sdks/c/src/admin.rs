//! `inforce_write`. C has no HTTP client of its own, so it borrows the Rust one for a call.

use std::ffi::{CStr, CString, c_char, c_int};
use std::ptr::null_mut;
use std::time::Duration;

use inforce_api::client::{self, Client};
use inforce_api::{ChangesReply, Outcome, WriteReply, WriteRequest};
use inforce_edge::{Kind, catch_panic};

use crate::{Error, OK, Text, items, put, string, terminated};

const NOT_APPLIED: c_int = 5;
const UNKNOWN: c_int = 6;

#[repr(C)]
struct Admin {
    urls: *const *const c_char,
    url_count: usize,
    token: *const c_char,
    authority_pem: *const c_char,
    timeout_ms: u32,
}

#[repr(C)]
struct Receipt {
    position: u64,
    waited_ms: u64,
    token: [u8; 64],
}

#[repr(C)]
struct Findings {
    unavailable: bool,
    changed: usize,
    unchanged: usize,
    still_allowed: usize,
    still_denied: usize,
    people_reached: usize,
    reached_nobody: usize,
    unchecked: usize,
    json: *mut c_char,
}

struct Failed {
    status: c_int,
    reason: String,
    message: String,
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_write(
    admin: &Admin,
    request: Text,
    receipt: *mut Receipt,
    error: *mut Error,
) -> c_int {
    // SAFETY: the caller promises the same.
    unsafe { inforce_write_with_findings(admin, request, receipt, null_mut(), error) }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_free_findings(findings: &mut Findings) {
    let json = std::mem::replace(&mut findings.json, null_mut());
    if !json.is_null() {
        // SAFETY: `Findings::of` made it with `into_raw`, and the caller's copy is now null.
        drop(unsafe { CString::from_raw(json) });
    }
}

#[unsafe(no_mangle)]
unsafe extern "C" fn inforce_write_with_findings(
    admin: &Admin,
    request: Text,
    receipt: *mut Receipt,
    findings: *mut Findings,
    error: *mut Error,
) -> c_int {
    let outcome = catch_panic(|| Ok(write(admin, &request)))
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

/// The runtime lives on the caller's thread and ends with the call, so a fork has nothing to break.
fn write(admin: &Admin, request: &Text) -> Result<ChangesReply, Failed> {
    let client =
        admin.client().map_err(|it| Failed::new(Kind::BadArgument as _, "bad_config", it))?;
    let malformed = |why: String| Failed::new(NOT_APPLIED, "bad_request", why);
    let request = request.get().ok_or_else(|| malformed("the request is not UTF-8".into()))?;
    let request: WriteRequest =
        serde_json::from_str(request).map_err(|it| malformed(it.to_string()))?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build();
    let runtime = runtime.map_err(|it| Failed::new(NOT_APPLIED, "internal", it))?;
    Ok(runtime.block_on(client.write_with_receipt(&request))?)
}

impl Admin {
    fn client(&self) -> Result<Client, client::BadConfig> {
        // SAFETY: only C makes these, and it promises C strings, and `url_count` of them in `urls`.
        let (urls, token, pem) = unsafe {
            let text = |it| string(it).unwrap_or_default().to_string_lossy();
            let urls: Vec<_> = items(self.urls, self.url_count).iter().copied().map(text).collect();
            (urls, text(self.token), string(self.authority_pem))
        };
        let client = Client::with_authority(urls, &token, pem.map(CStr::to_bytes))?;
        Ok(match self.timeout_ms {
            0 => client,
            timeout => client.with_timeout(Duration::from_millis(timeout.into())),
        })
    }
}

impl Findings {
    fn of(reply: ChangesReply) -> Self {
        // JSON escapes every NUL.
        let json = CString::new(serde_json::json!(reply).to_string()).unwrap_or_default();
        let receipt = reply.receipt.unwrap_or_default();
        Self {
            unavailable: reply.receipt_unavailable,
            changed: receipt.changed as usize,
            unchanged: receipt.unchanged.len(),
            still_allowed: receipt.still_allowed.len(),
            still_denied: receipt.still_denied.len(),
            people_reached: receipt.people_reached.unwrap_or(0) as usize,
            reached_nobody: receipt.reached_nobody.len(),
            unchecked: receipt.unchecked.len(),
            json: json.into_raw(),
        }
    }
}

impl Failed {
    fn new(status: c_int, reason: &str, message: impl ToString) -> Self {
        Self { status, reason: reason.to_owned(), message: message.to_string() }
    }
}

impl From<client::Error> for Failed {
    fn from(error: client::Error) -> Self {
        let status = if error.outcome() == Outcome::Unknown { UNKNOWN } else { NOT_APPLIED };
        let kind = serde_json::json!(error.kind());
        Self::new(status, kind.as_str().unwrap_or("no_reply"), error)
    }
}
