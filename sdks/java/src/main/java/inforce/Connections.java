package inforce;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.net.URI;
import java.net.http.HttpClient;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;

/**
 * The connections that carry writes to one node, and the few threads that do all their work.
 *
 * <p>By default the HTTP client starts a thread for each task. In a new JVM, a burst then has
 * thousands of threads that each link the same lambdas, and its attempts time out unsent. Each node
 * has threads of its own, because looking up its name blocks one.
 */
record Connections(URI url, HttpClient http, ThreadPoolExecutor threads) {
  private static final int THREADS = 4;
  private static final long IDLE_SECONDS = 5;

  static Connections to(URI url, HttpClient.Builder client) {
    var tasks = new LinkedBlockingQueue<Runnable>();
    var threads =
        new ThreadPoolExecutor(THREADS, THREADS, IDLE_SECONDS, SECONDS, tasks, Connections::daemon);
    threads.allowCoreThreadTimeOut(true);
    return new Connections(url, client.executor(threads).build(), threads);
  }

  /** Whether the client has done all that it can, so that every attempt waits for the node. */
  boolean isIdle() {
    return threads.getQueue().isEmpty() && threads.getActiveCount() == 0;
  }

  private static Thread daemon(Runnable work) {
    var thread = new Thread(work, "inforce-write");
    thread.setDaemon(true);
    return thread;
  }
}
