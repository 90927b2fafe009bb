package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.ref.Reference;
import java.time.Duration;

/**
 * For unit tests: an empty cluster of its own, with the real evaluator. It needs no agent.
 * Thread-safe, and the garbage collector frees it.
 */
public final class Fake {
  final FakeKeeper keeper = new FakeKeeper();
  private final long handle;
  private final Cache cache;

  /** Makes an empty one. */
  public Fake() {
    long made = Native.fakeNew();
    handle = made;
    cache = new Cache(Native.fakeCache(made), keeper, Scope.GRANTS);
    Native.CLEANER.register(this, () -> Native.fakeFree(made));
  }

  /** For the code under test. */
  public Cache cache() {
    return cache;
  }

  /** For the code under test, and for any change but a plain grant or revocation. */
  public Admin admin() {
    return new Admin(this);
  }

  /** Writes one grant. */
  public Receipt grant(String subject, String action, String resource) throws InterruptedException {
    return admin().write(Change.grant(subject, action, resource));
  }

  /** Writes one revocation. */
  public Receipt revoke(String subject, String action, String resource)
      throws InterruptedException {
    return admin().write(Change.revoke(subject, action, resource));
  }

  /** Makes every check throw {@link NotCurrentException}, for a reason such as "no_majority". */
  public void refuse(String reason) {
    whileAlive(() -> Native.fakeRefuse(handle, reason));
    keeper.settle();
  }

  /** Lets checks answer again. */
  public void recover() {
    whileAlive(() -> Native.fakeRecover(handle));
  }

  /** Puts the fake's clock ahead, so that grants expire. */
  public void advance(Duration by) {
    whileAlive(() -> Native.fakeAdvance(handle, by.toMillis()));
    keeper.settle();
  }

  String post(String request) {
    try {
      return new String(Native.fakePost(handle, request.getBytes(UTF_8)), UTF_8);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  private void whileAlive(Runnable call) {
    try {
      call.run();
    } finally {
      Reference.reachabilityFence(this);
    }
  }
}
