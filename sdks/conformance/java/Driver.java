import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import com.google.gson.Gson;
import inforce.Admin;
import inforce.BadArgumentException;
import inforce.Cache;
import inforce.Change;
import inforce.Condition;
import inforce.Decision;
import inforce.Fake;
import inforce.NotCurrentException;
import inforce.OldCondition;
import inforce.Options;
import inforce.Question;
import inforce.Receipt;
import inforce.Safeguard;
import inforce.Tuple;
import inforce.UnanswerableException;
import inforce.WriteException;
import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The Java driver. ../drivers.py describes its commands. */
final class Driver {
  static final Fake FAKE = new Fake();
  static final Instant FAR = Instant.parse("2100-01-01T00:00:00Z");
  static final Condition ON_WARD = new Condition("on_ward", Map.of("wards", List.of("4")));
  static final Condition UNSET = new Condition("on_ward", Collections.singletonMap("wards", null));

  final String path;
  Cache cache;
  String store;

  Driver(Cache cache, String path) {
    this.cache = cache;
    this.path = path;
  }

  public static void main(String[] args) throws Exception {
    var options =
        Options.DEFAULT
            .withGrace(env("GRACE_MS").map(Long::valueOf).map(Duration::ofMillis).orElse(null))
            .withFallback(env("FALLBACK").map(it -> List.of(it.split(","))).orElse(List.of()))
            .withDecisionLog(env("DECISION_LOG").map(Path::of).orElse(null))
            .withCredentials(
                System.getenv("FALLBACK_TOKEN"), env("FALLBACK_CA").map(Path::of).orElse(null));
    Path path = args[0].isEmpty() ? null : Path.of(args[0]);
    Cache cache = args[0].equals("fake") ? FAKE.cache() : Cache.open(path, options);
    var driver = new Driver(cache, args[0]);
    var input = new BufferedReader(new InputStreamReader(System.in, UTF_8));
    if (args.length > 1) {
      System.out.println("child");
    }
    for (String line; (line = input.readLine()) != null && !line.equals("exit"); ) {
      String[] words = line.replace('^', '\0').replace('~', '\ud800').split("\t", -1);
      System.out.println(driver.run(List.of(words)));
    }
  }

  static Optional<String> env(String name) {
    return Optional.ofNullable(System.getenv(name));
  }

  String run(List<String> words) throws Exception {
    try {
      return switch (words.get(0)) {
        case "check", "many" -> check(words);
        case "linked" -> Plans.linked(cache, words);
        case "plan" -> Plans.plan(cache, words);
        case "store" -> choose(words.get(1), words.get(2), from(words, 3));
        case "request" -> {
          cache = cache.forRequest();
          yield "done";
        }
        case "hold" -> Sessions.hold(cache, words);
        case "session" -> Sessions.state(words.get(1));
        case "release" -> Sessions.release(words.get(1));
        case "write" -> write(words);
        case "commit" -> commit(words);
        case "burst" -> burst(words);
        case "receipt" -> receipt(words);
        case "fake" -> control(words);
        case "threads" -> threads(Integer.parseInt(words.get(1)), from(words, 2));
        case "crowd" -> crowd(Integer.parseInt(words.get(1)), from(words, 2));
        case "fork" -> fork();
        default -> time(words.get(0), Integer.parseInt(words.get(1)), triples(from(words, 2)));
      };
    } catch (WriteException error) {
      return error.outcome().name().toLowerCase(Locale.ROOT) + " " + error.reason();
    } catch (NotCurrentException error) {
      return "not_current " + error.reason();
    } catch (BadArgumentException error) {
      return "bad_argument " + error.reason();
    } catch (UnanswerableException error) {
      return "unanswerable " + error.reason();
    }
  }

  String choose(String name, String model, List<String> given) {
    if (given.isEmpty()) {
      cache = model.isEmpty() ? cache.store(name) : cache.store(name, model);
    } else {
      var extra = new Tuple(given.get(1), given.get(2), given.get(3), ON_WARD);
      cache = cache.store(name, null, Map.of("ward", given.get(0)), List.of(extra));
    }
    store = name;
    return "done";
  }

  String check(List<String> words) throws InterruptedException {
    String token = words.get(1).isEmpty() ? null : words.get(1);
    Duration wait = Duration.ofMillis(Long.parseLong(words.get(2)));
    List<Decision> decisions =
        words.get(0).equals("many")
            ? cache.checkMany(triples(from(words, 3)), token, wait)
            : List.of(
                wait.isZero()
                    ? cache.check(words.get(3), words.get(4), words.get(5), token)
                    : cache.check(words.get(3), words.get(4), words.get(5), token, wait));
    return decisions.stream()
        .map(it -> (it.allowed() ? "allow " : "deny ") + it.position())
        .collect(joining(" "));
  }

  String write(List<String> words) throws InterruptedException {
    var admin = admin(words.get(3), words.get(2), Duration.ofMillis(Long.parseLong(words.get(1))));
    var made = batch(from(words, 5));
    String id = words.get(4).isEmpty() ? null : words.get(4);
    Receipt receipt = admin.write(id, "conformance", made, Safeguard.values());
    String created = receipt.created() == null ? "" : receipt.created();
    return "in_force " + receipt.position() + " " + receipt.token() + " " + created;
  }

  String commit(List<String> words) throws InterruptedException {
    var admin = admin(words.get(2), words.get(1), Duration.ofSeconds(30));
    var done = admin.waitForCommit(words.get(3), words.get(4));
    return done.lsn() + " " + done.token() + " " + done.badRows();
  }

  String burst(List<String> words) throws InterruptedException {
    var timeout = Duration.ofMillis(Long.parseLong(words.get(1)));
    var admins =
        Stream.generate(() -> admin(words.get(3), words.get(2), timeout))
            .limit(Integer.parseInt(words.get(4)))
            .toList();
    var inForce = new AtomicInteger();
    var writes = new ArrayList<Callable<Integer>>();
    for (int at = 0; at < Integer.parseInt(words.get(6)); at++) {
      Admin admin = admins.get(at % admins.size());
      Change revoke = Change.revoke(words.get(7) + at, "read", "ward/4");
      writes.add(
          () -> {
            admin.write(revoke);
            return inForce.incrementAndGet();
          });
    }
    var pool = Executors.newFixedThreadPool(Integer.parseInt(words.get(5)));
    long began = System.nanoTime();
    pool.invokeAll(writes);
    pool.shutdown();
    return inForce + " " + (System.nanoTime() - began) / 1_000_000;
  }

  String receipt(List<String> words) throws InterruptedException {
    var admin = admin(words.get(3), words.get(2), Duration.ofSeconds(30));
    var made = batch(from(words, 5));
    if (words.get(1).equals("waive")) {
      return new Gson().toJson(admin.writeWaiving(null, null, made, Set.of(Safeguard.LIFTS_LOCKOUT)));
    }
    boolean dry = words.get(1).equals("dry");
    return new Gson().toJson(dry ? admin.dryRun(made) : admin.write(made.toArray(Change[]::new)));
  }

  List<Change> batch(List<String> words) {
    var made = new ArrayList<Change>();
    for (int at = 0; at < words.size(); at += 4) {
      made.addAll(changes(words.get(at), words.get(at + 1), words.get(at + 2), words.get(at + 3)));
    }
    return made;
  }

  static Admin admin(String urls, String bearer, Duration timeout) {
    List<URI> nodes = Stream.of(urls.split(",")).map(URI::create).toList();
    return urls.equals("fake") ? FAKE.admin() : new Admin(nodes, bearer, timeout, null);
  }

  List<Change> changes(String op, String s, String a, String r) {
    var every = "until revoke_all suspend resume join leave define_role set_parent unset_parent";
    var ops = Stream.of((op.equals("every") ? every : op).split(" "));
    return ops.map(it -> change(it, s, a, r)).toList();
  }

  Change change(String op, String s, String a, String r) {
    return switch (op) {
      case "grant" -> Change.grant(s, a, r);
      case "revoke" -> Change.revoke(s, a, r);
      case "until" -> Change.grant(s, a, r, FAR);
      case "revoke_all" -> Change.revokeAll(s);
      case "suspend" -> Change.suspend(s);
      case "resume" -> Change.resume(s);
      case "join" -> Change.join(s, r);
      case "leave" -> Change.leave(s, r);
      case "define_role" -> Change.defineRole(s, List.of(a, r));
      case "set_parent" -> Change.setParent(s, r);
      case "create_store" -> Change.createStore(store);
      case "delete_store" -> Change.deleteStore(store);
      case "write_model" -> Change.writeModel(store, s);
      case "retire_model" -> Change.retireModel(store, s);
      case "supply" -> Change.supply(store, s);
      case "unsupply" -> Change.unsupply(store, s);
      case "write_tuple" -> Change.writeTuple(store, s, a, r);
      case "tuple_until" -> Change.writeTuple(store, s, a, r, FAR);
      case "tuple_unset" -> Change.writeTuple(store, s, a, r).when(UNSET);
      case "tuple_when" -> Change.writeTuple(store, s, a, r).when(ON_WARD);
      case "tuple_bare" -> Change.writeTuple(store, s, a, r).withOldCondition(OldCondition.REMOVE);
      case "delete_tuple" -> Change.deleteTuple(store, s, a, r);
      default -> Change.unsetParent(s, r);
    };
  }

  static String control(List<String> words) throws InterruptedException {
    switch (words.get(1)) {
      case "grant" -> FAKE.grant(words.get(2), words.get(3), words.get(4));
      case "revoke" -> FAKE.revoke(words.get(2), words.get(3), words.get(4));
      case "refuse" -> FAKE.refuse(words.get(2));
      case "recover" -> FAKE.recover();
      default -> FAKE.advance(Duration.ofMillis(Long.parseLong(words.get(2))));
    }
    return "done";
  }

  String threads(int rounds, List<String> command) throws Exception {
    Set<String> replies = ConcurrentHashMap.newKeySet();
    Callable<Boolean> once = () -> replies.add(run(command));
    var pool = Executors.newFixedThreadPool(4);
    for (var outcome : pool.invokeAll(Collections.nCopies(4 * rounds, once))) {
      outcome.get();
    }
    pool.shutdown();
    return String.join("\t", replies);
  }

  String crowd(int count, List<String> names) throws Exception {
    Set<String> replies = ConcurrentHashMap.newKeySet();
    var command = Stream.concat(Stream.of("many", "", "0"), names.stream()).toList();
    var pool = Executors.newFixedThreadPool(8);
    IntStream.range(0, count).forEach(it -> pool.submit(() -> replies.add(run(command))));
    pool.shutdown();
    int ticks = 0;
    while (!pool.awaitTermination(1, TimeUnit.MILLISECONDS)) {
      ticks++;
    }
    return String.join("\t", replies) + "\t" + ticks;
  }

  String fork() throws Exception {
    String classes = System.getProperty("java.class.path");
    var child = new ProcessBuilder("java", "-cp", classes, "Driver", path, "child");
    return child.inheritIO().start().waitFor() == 0 ? "parent" : "the child failed";
  }

  String time(String command, int rounds, List<Question> questions) {
    int allowed = 0;
    long began = System.nanoTime();
    for (int round = 0; round < rounds; round++) {
      Cache own = command.equals("requests") ? cache.forRequest() : cache;
      for (Question it : questions) {
        allowed += own.check(it.subject(), it.action(), it.resource()).allowed() ? 1 : 0;
      }
    }
    return allowed + " " + (System.nanoTime() - began);
  }

  static List<Question> triples(List<String> names) {
    return IntStream.iterate(0, at -> at < names.size(), at -> at + 3)
        .mapToObj(at -> new Question(names.get(at), names.get(at + 1), names.get(at + 2)))
        .toList();
  }

  static List<String> from(List<String> words, int first) {
    return words.subList(first, words.size());
  }
}
