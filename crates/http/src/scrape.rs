//! Builds the Prometheus reply to `GET /metrics`. Gauges are read per scrape, so none goes stale.

use std::sync::atomic::AtomicU64;

use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use inforce_api::{Problem, ProblemKind};
use prometheus_client::metrics::counter::ConstCounter;
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::{Metric, Registry};
use x509_parser::parse_x509_certificate;

const OPEN_METRICS: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";

/// The metrics of one moment.
pub struct Scrape(Registry);

impl Scrape {
    /// Metrics whose names all start with `prefix`.
    pub fn new(prefix: &str) -> Self {
        Self(Registry::with_prefix(prefix))
    }

    /// Adds a metric that is kept between scrapes.
    pub fn add(&mut self, name: &str, help: &str, metric: &(impl Metric + Clone)) {
        self.0.register(name, help, metric.clone());
    }

    /// Adds a count that only ever rises.
    pub fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    /// Adds a whole number.
    pub fn gauge(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstGauge::new(value));
    }

    /// Adds a length of time.
    pub fn seconds(&mut self, name: &str, help: &str, value: std::time::Duration) {
        self.0.register(name, help, ConstGauge::new(value.as_secs_f64()));
    }

    /// Adds when a member's certificate expires. Open links outlive that, so nothing else would
    /// show it until the member next had to dial.
    pub fn certificate(&mut self, der: &[u8]) {
        let expiry = parse_x509_certificate(der).map(|(_, it)| it.validity.not_after.timestamp());
        let help = "When the certificate for its links expires";
        self.0.register(
            "certificate_expiry_timestamp_seconds",
            help,
            ConstGauge::new(expiry.unwrap_or(0)),
        );
    }

    /// Adds a whole number for each value of one label.
    pub fn gauges(
        &mut self,
        name: &str,
        help: &str,
        label: &'static str,
        values: impl IntoIterator<Item = (&'static str, u64)>,
    ) {
        let family = Family::<_, Gauge<u64, AtomicU64>>::default();
        for (labelled, value) in values {
            family.get_or_create(&[(label, labelled)]).set(value);
        }
        self.0.register(name, help, family);
    }
}

impl IntoResponse for Scrape {
    fn into_response(self) -> Response {
        let mut text = String::new();
        match prometheus_client::encoding::text::encode(&mut text, &self.0) {
            Ok(()) => ([(CONTENT_TYPE, OPEN_METRICS)], text).into_response(),
            Err(error) => Problem::new(ProblemKind::Internal, error).into_response(),
        }
    }
}
