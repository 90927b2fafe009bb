//! What became of each request, as counts and as lines of the decision log.

use std::path::PathBuf;

use hyper::header::HeaderValue;
use hyper::{Method, Uri};
use inforce_decisions::{DecisionLog, Line};
use inforce_http::Scrape;
use inforce_worker::{CheckError, Decision};
use prometheus_client::metrics::counter::Counter;
use prometheus_client::metrics::family::Family;

use crate::permit::Claim;
use crate::rejection::Rejection;

type Counters = Family<[(&'static str, &'static str); 1], Counter>;

/// A request as it came.
pub(crate) struct Asked {
    pub(crate) method: Method,
    pub(crate) uri: Uri,
    pub(crate) subject: Option<HeaderValue>,
}

pub(crate) struct Records {
    pub(crate) is_shadow: bool,
    pub(crate) no_application: Counter,
    pub(crate) turned_away: Counter,
    pub(crate) failed_handshakes: Counter,
    log: Option<DecisionLog>,
    requests: Counters,
    /// One of those, which most requests then reach without a lock.
    allowed: Counter,
    cuts: Counters,
}

impl Records {
    pub(crate) fn new(directory: Option<PathBuf>, is_shadow: bool) -> Self {
        use Rejection::{Ambiguous, Denied, NoRoute, NoSubject, Refused, Stranger, Unanswerable};
        let requests = Counters::default();
        let cuts = Counters::default();
        // A series that appears with its first event would show no increase.
        for it in [Denied, Refused, Unanswerable, NoRoute, NoSubject, Ambiguous(""), Stranger] {
            requests.get_or_create(&[("result", it.code())]).get();
        }
        for it in [Denied, Refused, Unanswerable] {
            cuts.get_or_create(&[("reason", it.code())]).get();
        }
        let allowed = requests.get_or_create(&[("result", "allowed")]).clone();
        Self {
            is_shadow,
            no_application: Counter::default(),
            turned_away: Counter::default(),
            failed_handshakes: Counter::default(),
            log: directory.map(|it| DecisionLog::new(it, "decisions")),
            requests,
            allowed,
            cuts,
        }
    }

    /// A request that not even a guard in shadow passes on.
    pub(crate) fn reject(&self, asked: &Asked, rejection: Rejection) {
        self.count(Err(rejection));
        self.record("rejected", |line| _ = request(line, asked).text("reason", rejection.code()));
    }

    /// A request for which there is nothing to check.
    pub(crate) fn lack_claim(&self, asked: &Asked, rejection: Rejection) {
        self.count(Err(rejection));
        self.warn_of(asked, Err(rejection));
        self.record("rejected", |line| {
            request(line, asked).optional("subject", subject(asked));
            self.mark(line.text("reason", rejection.code()));
        });
    }

    /// A request's first check.
    pub(crate) fn check(
        &self,
        asked: &Asked,
        claim: &Claim,
        outcome: Result<Decision, CheckError>,
        verdict: Result<(), Rejection>,
    ) {
        self.count(verdict);
        self.warn_of(asked, verdict);
        self.record("check", |line| {
            question(request(line, asked), claim);
            self.mark(match outcome {
                Ok(Decision { allowed, position, .. }) => line
                    .text("decision", if allowed { "allow" } else { "deny" })
                    .number("position", position.0)
                    .text("via", "cache"),
                Err(CheckError::NotCurrent(why)) => {
                    line.text("decision", "refused").text("reason", why.code())
                }
                Err(CheckError::Unanswerable(why)) => {
                    line.text("decision", "error").text("reason", why.code())
                }
                Err(CheckError::BadName(_)) => {
                    line.text("decision", "error").text("reason", "bad_name")
                }
            });
        });
    }

    /// An exchange that was allowed at first, and then ended early.
    pub(crate) fn cut(&self, claim: &Claim, why: Rejection) {
        self.cuts.get_or_create(&[("reason", why.code())]).inc();
        self.record("cut", |line| _ = question(line, claim).text("reason", why.code()));
    }

    pub(crate) fn add_metrics(&self, scrape: &mut Scrape) {
        scrape.gauge("shadow", "1 if it protects nothing", self.is_shadow.into());
        scrape.add("requests", "Requests, by the result of their first check", &self.requests);
        scrape.add("cuts", "Requests that were allowed and then ended early", &self.cuts);
        scrape.add("no_application", "Requests that got a 502", &self.no_application);
        scrape.add("turned_away", "Connections beyond the limit", &self.turned_away);
        scrape.add("failed_handshakes", "Connections that failed TLS", &self.failed_handshakes);
        let dropped = self.log.as_ref().map_or(0, DecisionLog::dropped);
        scrape.counter("decision_log_dropped", "Lines that the decision log has lost", dropped);
    }

    fn count(&self, verdict: Result<(), Rejection>) {
        match verdict {
            Ok(()) => self.allowed.inc(),
            Err(rejection) => self.requests.get_or_create(&[("result", rejection.code())]).inc(),
        };
    }

    fn warn_of(&self, asked: &Asked, verdict: Result<(), Rejection>) {
        if let Some(why) = verdict.err().filter(|_| self.is_shadow) {
            let Asked { method, uri, .. } = asked;
            let subject = subject(asked);
            let path = uri.path();
            tracing::warn!(subject, %method, path, %why, "would have denied this, but for --shadow");
        }
    }

    fn mark(&self, line: &mut Line) {
        line.optional("mode", self.is_shadow.then_some("shadow"));
    }

    fn record(&self, event: &str, fields: impl FnOnce(&mut Line)) {
        if let Some(log) = &self.log {
            log.record(event, fields);
        }
    }
}

fn subject(asked: &Asked) -> Option<&str> {
    str::from_utf8(asked.subject.as_ref()?.as_bytes()).ok()
}

/// A query may hold a password.
fn request<'a, 'b>(line: &'a mut Line<'b>, asked: &Asked) -> &'a mut Line<'b> {
    line.text("method", asked.method.as_str()).text("path", asked.uri.path())
}

fn question<'a, 'b>(line: &'a mut Line<'b>, claim: &Claim) -> &'a mut Line<'b> {
    let Claim { store, subject, action, resource } = claim;
    line.text("subject", subject).text("action", action).text("resource", resource);
    line.optional("store", store.as_ref())
}
