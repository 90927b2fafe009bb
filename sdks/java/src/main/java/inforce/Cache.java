package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import java.lang.ref.Reference;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Answers checks, or throws {@link NotCurrentException}. Thread-safe.
 *
 * <p>If the cache refuses, a check asks the fallback agents, and then waits for a lease that has
 * only just lapsed. See {@link Options}. Where no clock is trusted, every check blocks for a round
 * trip, even with a wait of zero. Those of a handle from {@link #forRequest} share one.
 *
 * <p>{@code atLeast} is null, or the token of a write that the answer must reflect. There is no
 * {@code close}, which could race with a check: the garbage collector frees the handle.
 */
public final class Cache {
  /** A wait of the caller's choice polls from Java, so that an interrupt can end it. */
  private static final long POLL_INTERVAL_MS = 2;

  private final long handle;
  private final Keeper keeper;
  private final Scope scope;

  Cache(long handle, Keeper keeper, Scope scope) {
    this.handle = handle;
    this.keeper = keeper;
    this.scope = scope;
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
    long handle = Native.open(bytes(path), grace, urls, token, caFile, timeout, decisionLog);
    return new Cache(handle, path == null ? null : Agent.of(path), Scope.GRANTS);
  }

  private static byte[] bytes(Object setting) {
    return Objects.toString(setting, "").getBytes(UTF_8);
  }

  private static int milliseconds(Duration length) {
    return length.toMillis() > 0 ? Math.toIntExact(length.toMillis()) : Native.NO_WAIT;
  }

  /**
   * The same handle for one request. Call it when the request arrives. It never blocks.
   *
   * <p>Where no clock is trusted, this begins one round trip for all the checks and plans of the new
   * handle, and of those made from it. They reflect every write that was acknowledged before this
   * call. After 1 s, each makes its own again.
   */
  public Cache forRequest() {
    try {
      return new Cache(Native.forRequest(handle), keeper, scope);
    } finally {
      Reference.reachabilityFence(this);
    }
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
    byte[] given = json(Map.of("context", context, "contextual_tuples", contextualTuples));
    try {
      long made = Native.store(handle, store, model, given);
      return new Cache(made, keeper, Scope.store(store, model, given));
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  /**
   * The same store's handle, which also knows what the row of {@code object} says: the users that it
   * has in some relations, as in {@code Map.of("ward", List.of("ward:4"))}. An empty list says that
   * it has none. A key such as {@code patient:9#ward} speaks of another object. It is an error to
   * give other users for a link that this handle has.
   */
  public Cache withLinks(String object, Map<String, List<String>> links) {
    return about(object, Map.of("links", links));
  }

  /**
   * A handle for grants, which answers only about {@code resource}. That has these parents, besides
   * any stored ones.
   */
  public Cache withParents(String resource, List<String> parents) {
    return about(resource, Map.of("parents", parents));
  }

  private Cache about(String resource, Object row) {
    byte[] json = json(row);
    try {
      return new Cache(Native.about(handle, resource, json), keeper, scope.about(resource, json));
    } finally {
      Reference.reachabilityFence(this);
    }
  }

  static byte[] json(Object value) {
    String text = Plain.JSON.toJson(Plain.copy(value));
    // Encoding would turn a lone surrogate into "?", which could be somebody else's name.
    if (!UTF_8.newEncoder().canEncode(text)) {
      throw new BadArgumentException("bad_setting", "a string is not Unicode");
    }
    return bytes(text);
  }

  /**
   * On which rows of {@code type} may {@code subject} do {@code action}? It is as current as a check.
   * For grants, {@code type} is the prefix that makes a resource of a row's id.
   */
  public Plan plan(String subject, String action, String type, Map<String, Column> columns) {
    return plan(subject, action, type, columns, null);
  }

  /** Like the above, but no older than the token {@code atLeast}. */
  public Plan plan(
      String subject, String action, String type, Map<String, Column> columns, String atLeast) {
    return askPlan(new PlanQuestion(subject, action, type, columns), atLeast, Native.GRACE, null);
  }

  /** Like the above, but retries a refusal for up to {@code wait}. Zero does not wait. */
  public Plan plan(
      String subject,
      String action,
      String type,
      Map<String, Column> columns,
      String atLeast,
      Duration wait)
      throws InterruptedException {
    var question = new PlanQuestion(subject, action, type, columns);
    return waiting(wait, (how, began) -> askPlan(question, atLeast, how, began));
  }

  private record PlanQuestion(
      String subject, String action, String type, Map<String, Column> columns) {}

  private Plan askPlan(PlanQuestion question, String atLeast, int wait, long[] began) {
    try {
      return new Plan(Native.plan(handle, json(question), atLeast, wait, began));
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

  /**
   * Holds a permission for a session, or throws {@link DeniedException}, or what a check would. If
   * the permission is taken away, {@code onRevoke} is closed on another thread, and must make the
   * session end. The revoking write waits up to 250 ms for the hold to be closed.
   */
  public Hold hold(String subject, String action, String resource, AutoCloseable onRevoke) {
    return hold(subject, action, resource, onRevoke, null, Duration.ofMillis(250));
  }

  /** Like the above, but no older than {@code atLeast}, and the write waits up to 1 s, as given. */
  public Hold hold(
      String subject,
      String action,
      String resource,
      AutoCloseable onRevoke,
      String atLeast,
      Duration closeWithin) {
    Objects.requireNonNull(onRevoke, "onRevoke");
    if (keeper == null) {
      throw new BadArgumentException("bad_setting", "a hold needs the path of a local cache");
    }
    if (closeWithin.isNegative() || closeWithin.compareTo(Duration.ofSeconds(1)) > 0) {
      throw new BadArgumentException("bad_setting", "closeWithin must be from 0 to 1 s");
    }
    BooleanSupplier check = () -> check(subject, action, resource, atLeast).allowed();
    // The local check comes first, so that a hold fails exactly as a check does.
    if (!check.getAsBoolean()) {
      throw new DeniedException();
    }
    JsonObject request = scope.fields();
    request.addProperty("subject", subject);
    request.addProperty("action", action);
    request.addProperty("resource", resource);
    request.addProperty("at_least", atLeast);
    request.addProperty("close_within_ms", closeWithin.toMillis());
    return new Hold(keeper, check, closeWithin).take(request, onRevoke);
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
