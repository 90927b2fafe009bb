package inforce;

import static inforce.WriteException.Outcome.NOT_APPLIED;
import static inforce.WriteException.Outcome.UNKNOWN;
import static java.net.http.HttpClient.Version.HTTP_1_1;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import com.google.gson.JsonParseException;
import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import javax.net.ssl.SSLContext;

/** Fails over between nodes, and retries under one idempotency key. Thread-safe. */
public final class Admin {
  /**
   * One attempt's timeout, since a write may wait 2 s for a lease to run out. Each round of the
   * nodes adds as much again, so that a huge batch gets through in the end. No attempt gets less,
   * because an attempt that times out leaves the write's outcome unknown.
   */
  private static final long ATTEMPT_TIMEOUT_MS = 3000;

  /**
   * A small write that has no reply after this long probes its node. If that node is silent and the
   * next is not, the write moves on at once. A slow fleet answers probes, and so gets nothing twice.
   */
  private static final long PROBE_AFTER_MS = 100;

  private static final Duration PROBE_TIMEOUT = Duration.ofMillis(150);
  private static final int MAX_HEDGED_LENGTH = 64 << 10;
  private static final long MAX_BACKOFF_MS = 250;
  private static final Set<String> RETRYABLE =
      Set.of("no_reply", "too_slow", "overloaded", "unavailable");
  private static final String LOOPBACK = "localhost|\\[::1\\]|127(\\.\\d+){3}";
  private static final Gson JSON =
      new GsonBuilder().setFieldNamingPolicy(FieldNamingPolicy.LOWER_CASE_WITH_UNDERSCORES).create();

  private record Request(
      String id, String reason, Safeguard[] refuse, Boolean dryRun, List<Map<String, Object>> changes) {}

  /** A receipt or a problem. */
  private record Reply(Receipt receipt, String type, String detail, String outcome) {}

  private final List<URI> nodes;
  private final String bearer;
  private final long timeoutMs;
  private final HttpClient http;
  private final Fake fake;
  private volatile int preferred;

  /** A client that sends nothing, and writes to {@code fake}. */
  Admin(Fake fake) {
    this.fake = fake;
    nodes = List.of();
    bearer = null;
    timeoutMs = 0;
    http = null;
  }

  /** A client of the nodes at {@code urls}, which are https except on loopback. */
  public Admin(List<URI> urls, String token) {
    this(urls, token, Duration.ofSeconds(30), null);
  }

  /** The same, retrying for {@code timeout}, and trusting {@code tls} unless it is null. */
  public Admin(List<URI> urls, String token, Duration timeout, SSLContext tls) {
    if (urls.isEmpty()) {
      throw new BadArgumentException("bad_config", "give the URL of at least one node");
    }
    if (!token.strip().matches("[!-~]+")) {
      throw new BadArgumentException("bad_config", "that is not a token");
    }
    fake = null;
    nodes = urls.stream().map(Admin::secure).toList();
    bearer = "Bearer " + token.strip();
    timeoutMs = timeout.toMillis();
    var client = HttpClient.newBuilder().version(HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY);
    http = (tls == null ? client : client.sslContext(tls)).build();
  }

  /** Makes the changes at one position, and returns once they are in force everywhere. */
  public Receipt write(Change... changes) throws InterruptedException {
    return write(UUID.randomUUID().toString(), null, List.of(changes));
  }

  /**
   * The same, with a reason for the audit trail unless it is null. {@code id} is the idempotency
   * key: a repeat within 1 hour returns the first position and applies nothing. The whole write
   * fails if it makes one of the mistakes in {@code refuse}.
   *
   * @throws InterruptedException with the outcome unknown
   */
  public Receipt write(String id, String reason, List<Change> changes, Safeguard... refuse)
      throws InterruptedException {
    return submit(new Request(id, reason, refuse, null, fields(changes)));
  }

  /** The receipt or the exception that {@link #write} would give. Applies nothing. */
  public Receipt dryRun(List<Change> changes, Safeguard... refuse) throws InterruptedException {
    return submit(new Request(UUID.randomUUID().toString(), null, refuse, true, fields(changes)));
  }

  private static List<Map<String, Object>> fields(List<Change> changes) {
    return changes.stream().map(Change::fields).toList();
  }

  private Receipt submit(Request request) throws InterruptedException {
    String id = request.id();
    String body = JSON.toJson(request);
    // Encoding would turn a lone surrogate into "?", which could be somebody else's name.
    if (!UTF_8.newEncoder().canEncode(body)) {
      throw new WriteException("bad_request", "a string is not Unicode", NOT_APPLIED, id);
    }
    return fake == null ? retry(id, body) : fromFake(id, fake.post(body));
  }

  private static Receipt fromFake(String id, String body) {
    Reply reply = JSON.fromJson(body, Reply.class);
    if (reply.outcome() == null) {
      return JSON.fromJson(body, Receipt.class);
    }
    var outcome = reply.outcome().equals("unknown") ? UNKNOWN : NOT_APPLIED;
    throw new WriteException(reply.type(), reply.detail(), outcome, id);
  }

  private Receipt retry(String id, String body) throws InterruptedException {
    long deadline = nowMs() + timeoutMs;
    boolean inDoubt = false;
    for (int first = preferred, attempt = 0; ; attempt++) {
      int rounds = attempt / nodes.size();
      int node = (first + attempt) % nodes.size();
      Thread.sleep(rounds == 0 ? 0 : ThreadLocalRandom.current().nextLong(MAX_BACKOFF_MS));
      long leftMs = Math.max(deadline - nowMs(), ATTEMPT_TIMEOUT_MS);
      long attemptMs = Math.min(ATTEMPT_TIMEOUT_MS * (rounds + 1), leftMs);
      boolean hedges = rounds == 0 && nodes.size() > 1 && body.length() <= MAX_HEDGED_LENGTH;
      Reply reply = send(node, body, attemptMs, hedges);
      if (reply.outcome() == null) {
        return reply.receipt();
      }
      inDoubt |= !reply.outcome().equals("not_applied");
      if (!RETRYABLE.contains(reply.type()) || nowMs() >= deadline) {
        // Only id_reused, which comes from the log, settles an earlier attempt's outcome.
        var outcome = inDoubt && !reply.type().equals("id_reused") ? UNKNOWN : NOT_APPLIED;
        throw new WriteException(reply.type(), reply.detail(), outcome, id);
      }
      preferred = (node + 1) % nodes.size();
    }
  }

  private Reply send(int index, String body, long timeoutMs, boolean hedges)
      throws InterruptedException {
    URI node = nodes.get(index);
    var request =
        HttpRequest.newBuilder(node)
            .headers("Authorization", bearer, "Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body));
    // A request's own timeout would not cover the body of the reply.
    var pending = http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      if (hedges
          && pending.copy().completeOnTimeout(null, PROBE_AFTER_MS, MILLISECONDS).get() == null
          && !isAlive(node)
          && isAlive(nodes.get((index + 1) % nodes.size()))
          && !pending.isDone()) {
        throw new TimeoutException("the node is silent");
      }
      return read(pending.get(timeoutMs, MILLISECONDS));
    } catch (ExecutionException | TimeoutException | JsonParseException error) {
      String outcome = error.getCause() instanceof ConnectException ? "not_applied" : "unknown";
      return new Reply(null, "no_reply", node + " did not answer: " + error, outcome);
    } finally {
      pending.cancel(true);
    }
  }

  private boolean isAlive(URI node) throws InterruptedException {
    var probe = HttpRequest.newBuilder(node.resolve("/healthz")).timeout(PROBE_TIMEOUT).build();
    try {
      http.send(probe, HttpResponse.BodyHandlers.discarding());
      return true;
    } catch (IOException error) {
      return false;
    }
  }

  private static Reply read(HttpResponse<String> response) {
    if (response.statusCode() == 200) {
      Receipt receipt = JSON.fromJson(response.body(), Receipt.class);
      if (receipt != null && receipt.token() != null) {
        return new Reply(receipt, null, null, null);
      }
    }
    Reply reply = JSON.fromJson(response.body(), Reply.class);
    if (reply == null || reply.type() == null || reply.outcome() == null) {
      // A reply in any other shape comes from a proxy, which cannot know the outcome.
      throw new JsonParseException("status " + response.statusCode());
    }
    return reply;
  }

  private static URI secure(URI url) {
    String host = url.getHost();
    boolean local = host != null && host.matches(LOOPBACK) && "http".equals(url.getScheme());
    if (local || (host != null && "https".equals(url.getScheme()))) {
      return url.resolve("/v1/changes");
    }
    throw new BadArgumentException("bad_config", url + " must be https, or http on loopback");
  }

  private static long nowMs() {
    return NANOSECONDS.toMillis(System.nanoTime());
  }
}
