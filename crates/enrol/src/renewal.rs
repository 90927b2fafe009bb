//! When an enrolled server renews its certificate.

use std::convert::Infallible;
use std::fmt::Display;
use std::fs;
use std::ops::Range;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use inforce_link::{BACKDATED, CERT_FILE, Certificate};

use crate::Server;

/// The part of its lifetime after which a certificate is renewed: at random, so that a fleet that
/// enrolled together does not renew together. Half is left for an outage, or a server that is off.
const RENEW_AFTER: Range<f64> = 0.33..0.5;

/// Polling follows a clock that is stepped, and a certificate that somebody has replaced.
const MAX_INTERVAL: Duration = Duration::from_mins(10);
const MIN_INTERVAL: Duration = Duration::from_millis(100);
const LOOKS_A_LIFETIME: u32 = 50;

/// Calls `renew` in good time, for ever, if a node has issued the server's certificate. Open links are
/// not touched, so no check is refused.
pub async fn keep_renewed<F, E>(server: &Server, renew: impl Fn() -> F) -> Infallible
where
    F: Future<Output = Result<(), E>>,
    E: Display,
{
    let mut part = rand::random_range(RENEW_AFTER);
    loop {
        let mut interval = MAX_INTERVAL;
        if let Some((issued, lifetime)) = term(server) {
            interval = (lifetime / LOOKS_A_LIFETIME).clamp(MIN_INTERVAL, MAX_INTERVAL);
            if issued.elapsed().is_ok_and(|age| age > lifetime.mul_f64(part)) {
                match renew().await {
                    Ok(()) => part = rand::random_range(RENEW_AFTER),
                    Err(error) => tracing::warn!(
                        error = format!("{error:#}"),
                        "cannot renew the certificate yet"
                    ),
                }
            }
        }
        tokio::time::sleep(interval).await;
    }
}

/// When an enrolled certificate was issued, and for how long.
fn term(server: &Server) -> Option<(SystemTime, Duration)> {
    let pem = fs::read_to_string(server.tls.join(CERT_FILE)).ok()?;
    Certificate::from_pem(&pem)?.generation?;
    let (_, pem) = x509_parser::pem::parse_x509_pem(pem.as_bytes()).ok()?;
    let validity = pem.parse_x509().ok()?.validity.clone();
    let [from, until] = [validity.not_before, validity.not_after]
        .map(|time| UNIX_EPOCH + Duration::from_secs(time.timestamp().unsigned_abs()));
    Some((from + BACKDATED, until.duration_since(from + BACKDATED).ok()?))
}
