//! Takes a request's `traceparent`, and exports a write's phases as spans over OTLP.
//!
//! The spans are made from the write's [`Timing`] once it has ended, so nothing else in the node knows of
//! them. They go into a bounded queue, which a thread of the exporter's empties. While a collector is slow
//! or dead the queue fills and spans are dropped, and no write waits.

use std::env;
use std::error::Error;
use std::time::{Duration, SystemTime};

use axum::http::HeaderMap;
use inforce_api::Timing;
use inforce_api::client::trusting;
use inforce_protocol::Position;
use opentelemetry::propagation::{Extractor, TextMapPropagator};
use opentelemetry::trace::{
    Span, SpanBuilder, SpanContext, SpanKind, TraceContextExt, TracerProvider,
};
use opentelemetry::{Array, Context, KeyValue, StringValue, Value};
use opentelemetry_otlp::{SpanExporter, WithHttpConfig};
use opentelemetry_sdk::Resource;
use opentelemetry_sdk::propagation::TraceContextPropagator;
use opentelemetry_sdk::trace::{SdkTracer, SdkTracerProvider};

/// The standard lets a longer `tracestate` be cut. Each span in the queue holds a copy.
const MAX_HEADER_BYTES: usize = 512;

const DEFAULT_TIMEOUT_MS: u64 = 10_000;

/// A node that stops waits this long for its last spans to leave.
const FLUSH_TIMEOUT: Duration = Duration::from_millis(500);

tokio::task_local! {
    static PARENT: Parent;
}

/// The caller's span, if the request names one.
#[derive(Clone, Default)]
pub(super) struct Parent(Option<Box<SpanContext>>);

struct Headers<'a>(&'a HeaderMap);

impl Extractor for Headers<'_> {
    fn get(&self, name: &str) -> Option<&str> {
        self.0.get(name).filter(|it| it.len() <= MAX_HEADER_BYTES)?.to_str().ok()
    }

    fn keys(&self) -> Vec<&str> {
        self.0.keys().map(|it| it.as_str()).collect()
    }
}

impl Parent {
    /// A malformed header counts as none, as the standard has it.
    pub(super) fn of(headers: &HeaderMap) -> Self {
        if !headers.contains_key("traceparent") {
            return Self(None);
        }
        let context =
            TraceContextPropagator::new().extract_with_context(&Context::new(), &Headers(headers));
        Self(Some(Box::new(context.span().span_context().clone())).filter(|it| it.is_valid()))
    }

    /// That of the request that this task serves.
    pub(super) fn current() -> Self {
        PARENT.try_with(Clone::clone).unwrap_or_default()
    }

    /// Runs `handler` for the request that has this parent.
    pub(super) fn around<F: Future>(self, handler: F) -> impl Future<Output = F::Output> {
        PARENT.scope(self, handler)
    }

    pub(super) fn trace_id(&self) -> Option<String> {
        self.0.as_ref().map(|it| it.trace_id().to_string())
    }
}

/// The way to an OpenTelemetry collector. Clones share it.
#[derive(Clone)]
pub struct Spans {
    provider: SdkTracerProvider,
    tracer: SdkTracer,
}

impl Spans {
    /// As the standard `OTEL_` variables say, if they name an endpoint. Call it outside any runtime.
    ///
    /// Platforms set those for every process, so one that makes no sense here only gets a warning.
    pub fn from_env() -> Option<Self> {
        let endpoint = setting("ENDPOINT")?;
        let is =
            |name, value: &str| variable(name).is_some_and(|it| it.eq_ignore_ascii_case(value));
        if is("OTEL_SDK_DISABLED", "true") || is("OTEL_TRACES_EXPORTER", "none") {
            return None;
        }
        let exporter = exporter(&endpoint)
            .inspect_err(|error| tracing::warn!(%error, "no spans will be exported"))
            .ok()?;
        let mut resource = Resource::builder();
        let attributes = variable("OTEL_RESOURCE_ATTRIBUTES").unwrap_or_default();
        if variable("OTEL_SERVICE_NAME").is_none() && !attributes.contains("service.name") {
            resource = resource.with_service_name("inforce");
        }
        let provider = SdkTracerProvider::builder().with_resource(resource.build());
        let provider = provider.with_batch_exporter(exporter).build();
        Some(Self { tracer: provider.tracer("inforce"), provider })
    }

    /// Sends what is still queued, unless that takes long.
    pub fn finish(self) {
        _ = self.provider.shutdown_with_timeout(FLUSH_TIMEOUT);
    }

    /// Queues a span for a write through `node` that has just ended, and one inside it for each phase.
    pub(super) fn export(&self, node: &str, position: Position, timing: &Timing) {
        let ended = SystemTime::now();
        let mut began = ended - Duration::from_micros(timing.phases.total_us());
        let under = |span: SpanContext| Context::new().with_remote_span_context(span);
        let parent = Parent::current().0.map_or_else(Context::new, |it| under(*it));
        let write = SpanBuilder::from_name("write").with_kind(SpanKind::Server);
        let mut write = write.with_start_time(began).start_with_context(&self.tracer, &parent);
        if !write.is_recording() {
            return;
        }
        write.set_attribute(KeyValue::new("inforce.node", node.to_owned()));
        write.set_attribute(KeyValue::new("inforce.position", position.0 as i64));
        let parent = under(write.span_context().clone());
        for (name, us) in timing.phases.named() {
            let phase = SpanBuilder::from_name(name).with_start_time(began);
            let mut phase = phase.start_with_context(&self.tracer, &parent);
            if name == "servers" && !timing.waited_for.is_empty() {
                let causes = timing.waited_for.iter().map(|it| StringValue::from(it.to_string()));
                let causes = Value::Array(Array::String(causes.collect()));
                phase.set_attribute(KeyValue::new("inforce.waited_for", causes));
            }
            began += Duration::from_micros(us);
            phase.end_with_timestamp(began);
        }
        write.end_with_timestamp(ended);
    }
}

/// The exporter reads the variables too, but its own client would need the system's authorities.
fn exporter(endpoint: &str) -> Result<SpanExporter, Box<dyn Error>> {
    if let Some(protocol) = setting("PROTOCOL").filter(|it| it != "http/protobuf") {
        return Err(
            format!("the only OTLP protocol here is http/protobuf, not {protocol:?}").into()
        );
    }
    let url: reqwest::Url = endpoint.parse()?;
    if !["http", "https"].contains(&url.scheme()) {
        return Err("the OTLP endpoint must begin with http:// or https://".into());
    }
    let authorities = setting("CERTIFICATE").map(std::fs::read).transpose()?;
    let timeout_ms = setting("TIMEOUT").map_or(Ok(DEFAULT_TIMEOUT_MS), |it| it.parse())?;
    let client = reqwest::blocking::ClientBuilder::from(trusting(&[url], authorities.as_deref())?);
    let client = client.timeout(Duration::from_millis(timeout_ms)).build()?;
    Ok(SpanExporter::builder().with_http().with_http_client(client).build()?)
}

/// One of the exporter's, for traces or else for every signal.
fn setting(name: &str) -> Option<String> {
    let of = |signal| variable(&format!("OTEL_EXPORTER_OTLP_{signal}{name}"));
    of("TRACES_").or_else(|| of(""))
}

fn variable(name: &str) -> Option<String> {
    env::var(name).ok().filter(|it| !it.is_empty())
}
