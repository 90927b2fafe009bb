//! A write's phases reach an OpenTelemetry collector, and no write depends on one.

use std::future::pending;
use std::sync::{Arc, Mutex};

use axum::Router;
use axum::routing::post;
use bytes::Bytes;
use opentelemetry_proto::tonic::collector::trace::v1::ExportTraceServiceRequest;
use opentelemetry_proto::tonic::trace::v1::Span;
use prost::Message;
use tokio::net::TcpListener;

use super::*;

const CALLER: u64 = 0x00f0_67aa_0ba9_02b7;

/// Takes OTLP over HTTP on a port of its own.
struct Collector {
    url: String,
    received: Arc<Mutex<Vec<ExportTraceServiceRequest>>>,
}

impl Collector {
    async fn start(hangs: bool) -> Self {
        let received = Arc::<Mutex<Vec<_>>>::default();
        let keep = received.clone();
        let take = async move |body: Bytes| {
            keep.lock().unwrap().push(ExportTraceServiceRequest::decode(body).unwrap());
            if hangs {
                pending::<()>().await;
            }
        };
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let url = format!("http://{}", listener.local_addr().unwrap());
        let routes = Router::new().route("/v1/traces", post(take));
        tokio::spawn(async { axum::serve(listener, routes).await });
        Self { url, received }
    }

    fn spans(&self, trace: u128) -> Vec<Span> {
        let received = self.received.lock().unwrap();
        let scopes =
            received.iter().flat_map(|it| &it.resource_spans).flat_map(|it| &it.scope_spans);
        let spans = scopes.flat_map(|it| &it.spans);
        spans.filter(|it| it.trace_id == trace.to_be_bytes()).cloned().collect()
    }

    /// Starts the first node again, to export here with these further `variables`.
    async fn attach(&self, cluster: &Cluster, variables: &[&str]) {
        let node = &cluster.nodes()[0];
        let endpoint = format!("OTEL_EXPORTER_OTLP_ENDPOINT={}", self.url);
        let prefix = ["env", &endpoint, "OTEL_BSP_SCHEDULE_DELAY=50"];
        node.stop().await;
        let prefix = prefix.iter().chain(variables).map(ToString::to_string);
        node.edit_argv(|argv| drop(argv.splice(..0, prefix)));
        node.start().unwrap();
        let client = cluster.client.only(0);
        eventually("the node takes writes", async || client.write(&grant()).await.is_ok()).await;
    }
}

fn traceparent(trace: u128, flags: &str) -> String {
    format!("00-{trace:032x}-{CALLER:016x}-{flags}")
}

/// The reply to a grant through the first node.
async fn send(cluster: &Cluster, path: &str, traceparent: &str) -> ChangesReply {
    let request = grant();
    let mut last = None;
    eventually("the write succeeds", async || {
        let sent = cluster.http(0, Method::POST, path).header("traceparent", traceparent);
        let text = sent.json(&request).send().await.unwrap().text().await.unwrap();
        last = text.lines().last().and_then(|it| serde_json::from_str(it).ok());
        last.is_some()
    })
    .await;
    last.unwrap()
}

#[tokio::test]
async fn a_writes_phases_are_spans_of_its_callers_trace() {
    let cluster = cluster(|_| {}).await;
    let collector = Collector::start(false).await;
    collector.attach(&cluster, &[]).await;
    send(&cluster, "/v1/changes", &traceparent(1, "00")).await;
    send(&cluster, "/v1/changes", "00-no-trace").await;
    send(&cluster, "/v1/changes/follow", &traceparent(2, "01")).await;

    let trace = Cell::new(2);
    let write = async || {
        trace.set(trace.get() + 1);
        send(&cluster, "/v1/changes", &traceparent(trace.get(), "01")).await
    };
    let server = cluster.server(0);
    let timing = held_up(&cluster, async || &**server, write).await.timing.unwrap();
    eventually("its spans have come", async || collector.spans(trace.get()).len() == 6).await;
    let mut phases = collector.spans(trace.get());
    let write = phases.pop().unwrap();
    assert_eq!((&*write.name, &*write.parent_span_id), ("write", &CALLER.to_be_bytes()[..]));
    let mut began = write.start_time_unix_nano;
    for (span, (name, us)) in phases.iter().zip(timing.phases.named()) {
        assert_eq!((&*span.name, &span.parent_span_id), (name, &write.span_id));
        assert_eq!(
            (span.start_time_unix_nano, span.end_time_unix_nano),
            (began, began + us * 1_000)
        );
        let attributes = format!("{:?}", span.attributes);
        assert_eq!(attributes.contains("server-1 behind"), name == "servers", "{attributes}");
        began = span.end_time_unix_nano;
    }
    assert_eq!(write.end_time_unix_nano, began);
    assert_eq!([1, 2].map(|it| collector.spans(it).len()), [0, 6], "only a sampled trace is sent");
    let resource =
        format!("{:?}", collector.received.lock().unwrap()[0].resource_spans[0].resource);
    assert!(resource.contains("\"inforce\""), "{resource}");
    logged(&cluster.nodes()[0], &format!("{:032x}", trace.get())).await;
}

#[tokio::test]
async fn neither_a_collector_that_hangs_nor_a_bad_setting_holds_up_a_write_or_a_stop() {
    let cluster = Cluster::start(0).await;
    let node = &cluster.nodes()[0];
    let collector = Collector::start(true).await;
    let patient = ["OTEL_EXPORTER_OTLP_TIMEOUT=3600000", "OTEL_BSP_MAX_QUEUE_SIZE=16"];
    collector.attach(&cluster, &patient).await;
    eventually("an export hangs", async || !collector.received.lock().unwrap().is_empty()).await;
    for trace in 1..=30 {
        send(&cluster, "/v1/changes", &traceparent(trace, "01")).await;
    }
    logged(node, "dropped a Span").await;
    assert!(node.stop().await.unwrap().success());
    assert_eq!(collector.received.lock().unwrap().len(), 1);

    collector.attach(&cluster, &["OTEL_EXPORTER_OTLP_PROTOCOL=grpc"]).await;
    logged(node, "the only OTLP protocol here is http/protobuf").await;
}
