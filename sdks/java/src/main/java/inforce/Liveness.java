package inforce;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/**
 * Tells a silent node from a busy one, for all of a client's writes at once.
 *
 * <p>A node is silent if it answers neither a write nor a probe, while another node answers a
 * probe. If no node does, then the fault is more likely the client's or its network's.
 */
final class Liveness {
  static final Duration PROBE_AFTER = Duration.ofMillis(100);

  /**
   * A probe gets about 150 ms. They are counted in ticks, so that a stall of the client's own,
   * which holds up the probe too, uses only one.
   */
  private static final int PROBE_TICKS = 10;

  /** Another node's probe gets about 1.4 s, since that node may be distant, or the client slow. */
  private static final int WITNESS_TICKS = 100;

  private static final int EXTRA_TICKS = 2;
  private static final long TICK_MS = 14;

  /**
   * An attempt is given this many times its timeout while its node answers other writes. No longer,
   * because its own connection may have broken.
   */
  private static final int PATIENCE = 4;

  /** The slowest upload that a node accepts. */
  private static final int MIN_BYTES_PER_SECOND = 64 << 10;

  private final HttpClient probes;
  private final Connections node;
  private final List<URI> others;

  // By System.nanoTime.
  private final long createdAt = System.nanoTime();
  private volatile long heardAt = createdAt;
  private volatile long progressedAt = createdAt;
  private volatile long wroteAt = createdAt;
  private volatile long probedAt = createdAt;
  private volatile long silentAt = createdAt;

  private CompletableFuture<Void> checking = completedFuture(null);

  /** {@code probes} has connections of its own, on which no probe queues behind writes. */
  Liveness(HttpClient probes, Connections node, List<URI> others) {
    this.probes = probes;
    this.node = node;
    this.others = others;
  }

  /** Notes a reply of any kind. */
  void heard() {
    heardAt = System.nanoTime();
  }

  /** Notes that the HTTP client has begun a write to the node, or that a connection has taken one. */
  void progressed() {
    progressedAt = System.nanoTime();
  }

  /** Notes that a connection to the node has got the whole of a write. */
  void wrote() {
    wroteAt = System.nanoTime();
  }

  /** Whether the node has been found silent since a request was sent to it. */
  boolean isSilent(long sentAt) {
    return silentAt > Math.max(sentAt, heardAt);
  }

  /**
   * How much longer to wait for a reply. The timeout starts again at every other reply, and while
   * the HTTP client is still sending a burst, for its threads may not get to the replies.
   */
  long nanosLeft(long sentAt, long timeoutNanos) {
    long busyAt = Math.max(sentAt, Math.max(heardAt, progressedAt));
    long due = Math.min(busyAt + timeoutNanos, sentAt + PATIENCE * timeoutNanos);
    return due - System.nanoTime();
  }

  /** Starts a check unless one is under way. The future is done when that ends. */
  synchronized CompletableFuture<Void> check() {
    if (checking.isDone()) {
      checking = CompletableFuture.runAsync(this::probeUnlessHeard, Liveness::inBackground);
    }
    return checking;
  }

  /**
   * Probes once a second while an upload may be under way, since no reply can come before its end.
   * The result holds the time of the last answer, from which the attempt's timeout starts again.
   */
  AtomicLong followUpload(int bytes, long timeoutMs, BooleanSupplier awaitsReply) {
    var answeredAt = new AtomicLong(System.nanoTime());
    if (bytes >= MIN_BYTES_PER_SECOND) {
      inBackground(
          () -> {
            for (int seconds = bytes / MIN_BYTES_PER_SECOND; seconds > 0; seconds--) {
              LockSupport.parkNanos(MILLISECONDS.toNanos(1000));
              if (!awaitsReply.getAsBoolean()) {
                return;
              }
              if (answers(node.url(), timeoutMs / TICK_MS)) {
                answeredAt.set(System.nanoTime());
              }
            }
          });
    }
    return answeredAt;
  }

  private void probeUnlessHeard() {
    long since = heardAt;
    LockSupport.parkNanos(Math.max(since, probedAt) + PROBE_AFTER.toNanos() - System.nanoTime());
    if (heardAt == since) {
      boolean isSilent = keepsWritesWaiting();
      probedAt = System.nanoTime();
      silentAt = isSilent && heardAt == since ? probedAt : createdAt;
    }
  }

  /**
   * A node has not failed to answer writes that are still queued in the client. So either it had one
   * before the probe began, or the client had nothing to do but to wait for it.
   */
  private boolean keepsWritesWaiting() {
    long wroteBefore = wroteAt;
    if (wroteBefore > heardAt) {
      return onlyOthersAnswer();
    }
    return node.isIdle() && onlyOthersAnswer() && node.isIdle() && wroteAt == wroteBefore;
  }

  /**
   * The node's probe stays open until a little after another has answered, and longer if that was
   * slow. A JVM's first request loads classes, so it can be late where its second is not.
   */
  private boolean onlyOthersAnswer() {
    long since = heardAt;
    var reply = probe(node.url());
    var witnesses = new ArrayList<Future<?>>();
    int lastTick = PROBE_TICKS * others.size() + WITNESS_TICKS;
    boolean isWitnessed = false;
    for (int tick = 1; tick <= lastTick && !hasArrived(reply) && heardAt == since; tick++) {
      LockSupport.parkNanos(MILLISECONDS.toNanos(TICK_MS));
      for (int at = 0; at < witnesses.size() && !isWitnessed; at++) {
        if (hasArrived(witnesses.get(at))) {
          isWitnessed = true;
          int late = Math.max(0, tick - PROBE_TICKS * (at + 2));
          lastTick = tick + Math.min(late, PROBE_TICKS) + EXTRA_TICKS;
        }
      }
      if (!isWitnessed && tick % PROBE_TICKS == 0 && witnesses.size() < others.size()) {
        witnesses.add(probe(others.get(witnesses.size())));
      }
    }
    boolean isSilent = isWitnessed && !hasArrived(reply);
    reply.cancel(true);
    witnesses.forEach(it -> it.cancel(true));
    return isSilent;
  }

  private static boolean hasArrived(Future<?> reply) {
    return reply.isDone() && arrives(reply, 1);
  }

  private boolean answers(URI url, long ticks) {
    var reply = probe(url);
    boolean hasArrived = arrives(reply, ticks);
    reply.cancel(true);
    return hasArrived;
  }

  /** It blocks a thread of its own, because {@code sendAsync} needs one of the common pool's. */
  private Future<?> probe(URI url) {
    var probe = HttpRequest.newBuilder(url.resolve("/healthz"));
    probe.method("HEAD", HttpRequest.BodyPublishers.noBody());
    var reply = new FutureTask<>(() -> probes.send(probe.build(), BodyHandlers.discarding()));
    inBackground(reply);
    return reply;
  }

  private static boolean arrives(Future<?> reply, long ticks) {
    for (long tick = 0; tick < ticks; tick++) {
      try {
        reply.get(TICK_MS, MILLISECONDS);
        return true;
      } catch (TimeoutException late) {
        // There may be another tick.
      } catch (ExecutionException | InterruptedException failure) {
        break;
      }
    }
    return false;
  }

  private static void inBackground(Runnable work) {
    var thread = new Thread(work, "inforce-probe");
    thread.setDaemon(true);
    thread.start();
  }
}
