package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers checks, or throws {@link NotCurrentException}. Thread-safe.
 *
 * <p>{@code atLeast} is null, or the token of a write that the answer must reflect. There is no
 * {@code close}, which could race with a check: the garbage collector frees the handle.
 */
public final class Cache {
  private static final Cleaner CLEANER = Cleaner.create();

  /** A waiting check polls: workers cannot write to the cache, so they cannot ask to be woken. */
  private static final long POLL_INTERVAL_MS = 2;

  private final long handle;

  private Cache(long handle) {
    this.handle = handle;
    CLEANER.register(this, () -> Native.close(handle));
  }

  /** Checks are refused until an agent keeps a cache at {@code path}, and follow its restarts. */
  public static Cache open(Path path) {
    return new Cache(Native.open(path.toString().getBytes(UTF_8)));
  }

  /** May {@code subject} do {@code action} on {@code resource}? */
  public Decision check(String subject, String action, String resource) {
    return check(subject, action, resource, null);
  }

  /** Like the above, but no older than the token {@code atLeast}. */
  public Decision check(String subject, String action, String resource, String atLeast) {
    try {
      long packed = Native.check(handle, subject, action, resource, atLeast);
      return new Decision((packed & 1) == 1, packed >>> 1);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Like the above, but retries a refusal for up to {@code wait}. */
  public Decision check(
      String subject, String action, String resource, String atLeast, Duration wait)
      throws InterruptedException {
    return waiting(wait, () -> check(subject, action, resource, atLeast));
  }

  /** A decision for each question, all at one position. */
  public List<Decision> checkMany(List<Question> questions) {
    return checkMany(questions, null);
  }

  /** Like the above, but no older than the token {@code atLeast}. */
  public List<Decision> checkMany(List<Question> questions, String atLeast) {
    String[] names =
        questions.stream()
            .flatMap(it -> Stream.of(it.subject(), it.action(), it.resource()))
            .toArray(String[]::new);
    boolean[] answers = new boolean[names.length / 3];
    try {
      long position = Native.checkMany(handle, names, atLeast, answers);
      return IntStream.range(0, answers.length)
          .mapToObj(index -> new Decision(answers[index], position))
          .toList();
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Like the above, but retries a refusal for up to {@code wait}. */
  public List<Decision> checkMany(List<Question> questions, String atLeast, Duration wait)
      throws InterruptedException {
    return waiting(wait, () -> checkMany(questions, atLeast));
  }

  private static <T> T waiting(Duration wait, Supplier<T> ask) throws InterruptedException {
    long started = System.nanoTime();
    while (Duration.ofNanos(System.nanoTime() - started).compareTo(wait) < 0) {
      try {
        return ask.get();
      } catch (NotCurrentException refusal) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
    return ask.get();
  }
}
