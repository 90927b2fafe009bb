import inforce.Admin;
import inforce.Cache;
import inforce.Change;
import inforce.Condition;
import inforce.Fake;
import inforce.InforceException;
import inforce.Tuple;
import inforce.WriteException;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Applications that are hard on the SDK. ../test_hosts.py says what each must print. */
final class Hosts {
  static final int WRITES = 500;

  public static void main(String[] args) throws Exception {
    System.out.println(
        switch (args[0]) {
          case "write" -> writes(admin(args[1], 30_000), 1, Runnable::run);
          case "burst" -> threadsOfABurst(args[1]);
          case "late_threads" -> withLateThreads(args[1], args[2]);
          case "blocked_pool" -> besideABlockedPool(args[1], Long.parseLong(args[2]));
          case "from_pool" -> writes(admin(args[1], 30_000), 20, ForkJoinPool.commonPool());
          case "deep_stack" -> deepStack(hospital(args[1]));
          default -> nullContext(hospital(args[1]));
        });
    System.exit(0);
  }

  static Admin admin(String url, long timeoutMs) {
    return new Admin(List.of(URI.create(url)), "token", Duration.ofMillis(timeoutMs), null);
  }

  /** The outcomes that the writes had. */
  static String writes(Admin admin, int count, Executor threads) throws Exception {
    Callable<String> write = () -> outcome(() -> admin.write(Change.revokeAll("ana")));
    var tasks = Stream.generate(() -> new FutureTask<>(write)).limit(count).toList();
    tasks.forEach(threads::execute);
    var outcomes = new TreeSet<String>();
    for (var task : tasks) {
      outcomes.add(task.get());
    }
    return String.join(" ", outcomes);
  }

  static String outcome(Callable<?> call) throws Exception {
    try {
      call.call();
      return "OK";
    } catch (WriteException error) {
      return error.outcome().name();
    } catch (InforceException error) {
      return error.getClass().getSimpleName();
    }
  }

  /** Also gives the number of threads that were started, besides the callers'. */
  static String threadsOfABurst(String url) throws Exception {
    var threads = ManagementFactory.getThreadMXBean();
    long before = threads.getTotalStartedThreadCount();
    String outcomes = writes(admin(url, 30_000), WRITES, Executors.newFixedThreadPool(WRITES));
    return outcomes + " " + (threads.getTotalStartedThreadCount() - before - WRITES);
  }

  /** The threads that write to the first node are a second late, as in a new JVM on a busy machine. */
  static String withLateThreads(String first, String second) throws Exception {
    var admin = new Admin(List.of(URI.create(first), URI.create(second)), "token");
    var threads = (ThreadPoolExecutor) field(((List<?>) field(admin, "connections")).get(0), "threads");
    for (int at = 0; at < threads.getMaximumPoolSize(); at++) {
      threads.submit(() -> new Semaphore(0).tryAcquire(1, TimeUnit.SECONDS));
    }
    return writes(admin, 20, Executors.newCachedThreadPool());
  }

  static Object field(Object owner, String name) throws ReflectiveOperationException {
    var field = owner.getClass().getDeclaredField(name);
    field.setAccessible(true);
    return field.get(owner);
  }

  static String besideABlockedPool(String url, long timeoutMs) throws Exception {
    var blocked = new CountDownLatch(ForkJoinPool.getCommonPoolParallelism());
    Runnable block =
        () -> {
          blocked.countDown();
          new Semaphore(0).acquireUninterruptibly();
        };
    Collections.nCopies((int) blocked.getCount(), block).forEach(ForkJoinPool.commonPool()::execute);
    blocked.await();
    return writes(admin(url, timeoutMs), 20, Executors.newCachedThreadPool());
  }

  static Fake hospital(String modelFile) throws Exception {
    var fake = new Fake();
    fake.admin().write(Change.createStore("hospital"));
    fake.admin().write(Change.writeModel("hospital", Files.readString(Path.of(modelFile))));
    fake.admin().write(Change.writeTuple("hospital", "user:ana", "treats", "patient:17"));
    return fake;
  }

  static String deepStack(Fake fake) {
    try {
      return checkForEver(fake.cache().store("hospital"));
    } catch (StackOverflowError error) {
      return "StackOverflowError";
    }
  }

  static String checkForEver(Cache store) {
    return store.check("user:ana", "reader", "patient:17").allowed() ? checkForEver(store) : "denied";
  }

  /** What becomes of a stored tuple and of a contextual one, each with a null for its wards. */
  static String nullContext(Fake fake) throws Exception {
    var onWard = new Condition("on_ward", Collections.singletonMap("wards", null));
    var stored = Change.writeTuple("hospital", "user:bo", "treats", "patient:17").when(onWard);
    var given = List.of(new Tuple("user:cy", "treats", "patient:17", onWard));
    Map<String, ?> context = Map.of("ward", "4", "wards", List.of("4"));
    Callable<?> check =
        () -> fake.cache().store("hospital", null, context, given).check("user:cy", "reader", "patient:17");
    return outcome(() -> fake.admin().write(stored)) + " " + outcome(check);
  }
}
