package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublisher;
import java.net.http.HttpResponse.BodySubscriber;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Flow;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeoutException;

/**
 * One request to one node, and its reply.
 *
 * <p>The application may have filled or blocked the JVM's common pool. So the reply is taken as it
 * is read, and not from the future of {@code sendAsync}, which completes on that pool. Only a failed
 * connection is reported that way, and the probes and the timeout notice it too. No caller blocks on
 * a future either, since on a thread of that pool that asks for a spare thread, and can throw.
 */
final class Attempt {
  /** A request, whose headers are asked for just before it is sent. */
  interface Message {
    /** Names and values in turn. */
    String[] headers();

    byte[] body();

    /** Where it goes, given its node's URL. */
    default URI target(URI url) {
      return url;
    }
  }

  record Response(ResponseInfo head, String body) {}

  /**
   * The headers state an age, and are fixed before there is a connection. So the body is withheld
   * if that took longer than this, as when the machine slept meanwhile.
   */
  private static final long MAX_CONNECTING_MS = 60_000;

  /** By System.nanoTime. */
  final long sentAt = System.nanoTime();

  private final Connections node;
  private final Liveness liveness;
  private final CompletableFuture<Response> response = new CompletableFuture<>();
  private final Semaphore events = new Semaphore(0);

  /** The HTTP client's own future, which is kept for cancelling the exchange. */
  private final CompletableFuture<CompletableFuture<?>> exchange = new CompletableFuture<>();

  private volatile boolean hasReplyBegun;
  private boolean isTaken;
  private boolean isAbandoned;

  Attempt(Connections node, Liveness liveness) {
    this.node = node;
    this.liveness = liveness;
  }

  void start(Message message) {
    node.threads().execute(() -> send(message));
  }

  /** Whether the request may still be on its way. */
  synchronized boolean awaitsReply() {
    return !hasReplyBegun && !isAbandoned;
  }

  boolean isDone() {
    return response.isDone();
  }

  /** Call it once the attempt is done. */
  Response response() throws ExecutionException, InterruptedException {
    return response.get();
  }

  /** Waits until the attempt is done, or {@link #wake} is called. */
  void await(long nanos) throws InterruptedException {
    events.tryAcquire(nanos, NANOSECONDS);
    events.drainPermits();
  }

  void wake() {
    events.release();
  }

  /** Ends the attempt. Returns whether the node may have got the request: if not, it never will. */
  synchronized boolean abandon() {
    if (!isAbandoned && (!isDone() || response.isCompletedExceptionally())) {
      exchange.thenAcceptAsync(it -> it.cancel(true), node.threads());
    }
    isAbandoned = true;
    return isTaken;
  }

  private void send(Message message) {
    if (!awaitsReply()) {
      return;
    }
    liveness.progressed();
    try {
      var request = HttpRequest.newBuilder(message.target(node.url())).POST(new Body(message.body()));
      var pending = node.http().sendAsync(request.headers(message.headers()).build(), this::read);
      pending.exceptionally(this::fail);
      exchange.complete(pending);
    } catch (RuntimeException error) {
      fail(error);
    }
  }

  private BodySubscriber<Void> read(ResponseInfo head) {
    hasReplyBegun = true;
    liveness.heard();
    return BodySubscribers.mapping(BodySubscribers.ofString(UTF_8), body -> succeed(head, body));
  }

  private Void succeed(ResponseInfo head, String body) {
    response.complete(new Response(head, body));
    wake();
    // Otherwise the HTTP client queues a task on the common pool, or starts a thread, to do this.
    exchange.thenAccept(it -> it.complete(null));
    return null;
  }

  private <T> T fail(Throwable error) {
    response.completeExceptionally(error);
    wake();
    return null;
  }

  /**
   * Only one connection gets the body. A system property can make the HTTP client send it again by
   * itself, and the reply to that would say nothing about the first.
   */
  private synchronized boolean take() {
    boolean isFree = !isTaken && !isAbandoned;
    isTaken |= isFree;
    return isFree;
  }

  /** Passes a body on to a connection, and notes when that has all of it. */
  private record Sending(Flow.Subscriber<? super ByteBuffer> connection, Liveness liveness)
      implements Flow.Subscriber<ByteBuffer> {
    @Override
    public void onSubscribe(Flow.Subscription subscription) {
      connection.onSubscribe(subscription);
    }

    @Override
    public void onNext(ByteBuffer bytes) {
      connection.onNext(bytes);
    }

    @Override
    public void onError(Throwable error) {
      connection.onError(error);
    }

    @Override
    public void onComplete() {
      connection.onComplete();
      liveness.wrote();
    }
  }

  /** A body that no connection gets once the attempt has been abandoned. */
  private final class Body implements BodyPublisher {
    private final BodyPublisher bytes;
    private final long madeAtWallMs = System.currentTimeMillis();

    Body(byte[] body) {
      bytes = HttpRequest.BodyPublishers.ofByteArray(body);
    }

    @Override
    public long contentLength() {
      return bytes.contentLength();
    }

    @Override
    public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
      if (System.currentTimeMillis() - madeAtWallMs > MAX_CONNECTING_MS) {
        fail(new TimeoutException("connecting took too long"));
      } else if (take()) {
        liveness.progressed();
        bytes.subscribe(new Sending(subscriber, liveness));
      } else {
        fail(new IOException("the connection has ended"));
      }
    }
  }
}
