package inforce;

/** A token bucket. Every attempt but a write's first takes a token. */
final class RetryBudget {
  /**
   * The writes that a client has in flight: 500 a second, each of which may wait 2 s. More would
   * only queue at the node, where they take a connection each and grow too old.
   */
  static final int WINDOW = 1024;

  /** A full window can pass over two nodes without waiting. */
  private static final double MAX_TOKENS = 2 * WINDOW;

  private static final double TOKENS_PER_SECOND = 100;
  private static final double TOKENS_PER_WRITE = 0.1;

  /**
   * A write that waited for a token and then succeeded shows that the trouble is over, so a backlog
   * drains in a few round trips.
   */
  private static final double TOKENS_PER_RECOVERY = 4;

  private double spent;
  private long refilledAtNanos = System.nanoTime();

  synchronized boolean withdraw() {
    long now = System.nanoTime();
    spent = Math.max(0, spent - (now - refilledAtNanos) / 1e9 * TOKENS_PER_SECOND);
    refilledAtNanos = now;
    if (spent + 1 > MAX_TOKENS) {
      return false;
    }
    spent++;
    return true;
  }

  /** Counts a write that succeeded. */
  synchronized void deposit(boolean waitedForToken) {
    spent = Math.max(0, spent - (waitedForToken ? TOKENS_PER_RECOVERY : TOKENS_PER_WRITE));
  }
}
