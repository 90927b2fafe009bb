package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers checks, or throws {@link NotCurrentException}. Thread-safe.
 *
 * <p>If the cache refuses, a check asks the fallback agents, and then waits for a lease that has
 * only just lapsed. See {@link Options}. Where no clock is trusted, every check blocks for a round
 * trip to the nodes, even with a wait of zero.
 *
 * <p>{@code atLeast} is null, or the token of a write that the answer must reflect. There is no
 * {@code close}, which could race with a check: the garbage collector frees the handle.
 */
public final class Cache {
  /** A wait of the caller's choice polls from Java, so that an interrupt can end it. */
  private static final long POLL_INTERVAL_MS = 2;

  /** A null in a context is passed on, for a tuple without that value would take the check's. */
  private static final Gson JSON = new GsonBuilder().serializeNulls().create();

  private final long handle;

  Cache(long handle) {
    this.handle = handle;
    Native.CLEANER.register(this, () -> Native.close(handle));
  }

  /** Checks are refused until an agent keeps a cache at {@code path}, and follow its restarts. */
  public static Cache open(Path path) {
    return open(path, Options.DEFAULT);
  }

  /** Like the above. If {@code path} is null, every check goes to the fallback agents. */
  public static Cache open(Path path, Options options) {
    int grace = options.grace() == null ? Native.GRACE : milliseconds(options.grace());
    int timeout = options.timeout() == null ? 0 : Math.max(1, milliseconds(options.timeout()));
    String[] urls = options.fallback().toArray(String[]::new);
    byte[] token = bytes(options.token());
    byte[] caFile = bytes(options.caFile());
    byte[] decisionLog = bytes(options.decisionLog());
    return new Cache(Native.open(bytes(path), grace, urls, token, caFile, timeout, decisionLog));
  }

  private static byte[] bytes(Object setting) {
    return Objects.toString(setting, "").getBytes(UTF_8);
  }

  private static int milliseconds(Duration length) {
    return length.toMillis() > 0 ? Math.toIntExact(length.toMillis()) : Native.NO_WAIT;
  }

  /**
   * A handle on the same cache, whose questions are a user, a relation and an object in {@code
   * store}, which is a name or an id. Its newest model answers. Each check looks the store up, and
   * throws {@link UnanswerableException} if it is not there.
   */
  public Cache store(String store) {
    return store(store, null);
  }

  /** Like the above, but pinned to the model with this id, unless it is null. */
  public Cache store(String store, String model) {
    return store(store, model, Map.of(), List.of());
  }

  /**
   * Like the above, with values for the parameters of conditions, and with tuples that count for the
   * new handle alone.
   */
  public Cache store(
      String store, String model, Map<String, ?> context, List<Tuple> contextualTuples) {
    String given = JSON.toJson(Map.of("context", context, "contextual_tuples", contextualTuples));
    // Encoding would turn a lone surrogate into "?", which could be somebody else's name.
    if (!UTF_8.newEncoder().canEncode(given)) {
      throw new BadArgumentException("bad_setting", "a string is not Unicode");
    }
    try {
      return new Cache(Native.store(handle, store, model, bytes(given)));
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** May {@code subject} do {@code action} on {@code resource}? */
  public Decision check(String subject, String action, String resource) {
    return check(subject, action, resource, null);
  }

  /** Like the above, but no older than the token {@code atLeast}. */
  public Decision check(String subject, String action, String resource, String atLeast) {
    return ask(subject, action, resource, atLeast, Native.GRACE, null);
  }

  private Decision ask(
      String subject, String action, String resource, String atLeast, int wait, long[] began) {
    try {
      long packed = Native.check(handle, subject, action, resource, atLeast, wait, began);
      return new Decision((packed & 1) == 1, packed >>> 1);
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Like the above, but retries a refusal for up to {@code wait}. Zero does not wait. */
  public Decision check(
      String subject, String action, String resource, String atLeast, Duration wait)
      throws InterruptedException {
    return waiting(wait, (how, began) -> ask(subject, action, resource, atLeast, how, began));
  }

  /** A decision for each question, all at one position. */
  public List<Decision> checkMany(List<Question> questions) {
    return checkMany(questions, null);
  }

  /** Like the above, but no older than the token {@code atLeast}. */
  public List<Decision> checkMany(List<Question> questions, String atLeast) {
    return askMany(questions, atLeast, Native.GRACE, null);
  }

  private List<Decision> askMany(List<Question> questions, String atLeast, int wait, long[] began) {
    String[] names =
        questions.stream()
            .flatMap(it -> Stream.of(it.subject(), it.action(), it.resource()))
            .toArray(String[]::new);
    boolean[] answers = new boolean[names.length / 3];
    try {
      long position = Native.checkMany(handle, names, atLeast, wait, began, answers);
      return IntStream.range(0, answers.length)
          .mapToObj(index -> new Decision(answers[index], position))
          .toList();
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /** Like the above, but retries a refusal for up to {@code wait}. Zero does not wait. */
  public List<Decision> checkMany(List<Question> questions, String atLeast, Duration wait)
      throws InterruptedException {
    return waiting(wait, (how, began) -> askMany(questions, atLeast, how, began));
  }

  private static <T> T waiting(Duration wait, BiFunction<Integer, long[], T> ask)
      throws InterruptedException {
    long[] began = new long[Native.BEGAN_WORDS];
    long started = System.nanoTime();
    while (Duration.ofNanos(System.nanoTime() - started).compareTo(wait) < 0) {
      try {
        return ask.apply(Native.POLLING, began);
      } catch (NotCurrentException refusal) {
        Thread.sleep(POLL_INTERVAL_MS);
      }
    }
    return ask.apply(Native.NO_WAIT, began);
  }
}
