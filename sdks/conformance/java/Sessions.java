import inforce.Cache;
import inforce.DeniedException;
import inforce.Hold;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The driver's commands for holds. */
final class Sessions {
  static final Map<String, Hold> HOLDS = new ConcurrentHashMap<>();
  static final Map<String, String> STATES = new ConcurrentHashMap<>();

  static String hold(Cache cache, List<String> words) {
    String name = words.get(1);
    String resource = words.get(6);
    if (words.size() > 7) {
      List<String> users = Driver.from(words, 8);
      cache =
          words.get(7).isEmpty()
              ? cache.withParents(resource, users)
              : cache.withLinks(resource, Map.of(words.get(7), users));
    }
    AutoCloseable session = () -> close(name, words.get(2));
    var closeWithin = Duration.ofMillis(Long.parseLong(words.get(3)));
    try {
      HOLDS.put(name, cache.hold(words.get(4), words.get(5), resource, session, null, closeWithin));
      return "held";
    } catch (DeniedException denial) {
      return "denied";
    }
  }

  static void close(String name, String manner) throws IOException, InterruptedException {
    STATES.put(name, "told");
    if (manner.equals("fails")) {
      throw new IOException("the session would not close");
    }
    Thread.sleep(manner.equals("sticks") ? 3_600_000 : 50);
    if (!manner.equals("works_on")) {
      STATES.put(name, "closed");
      HOLDS.get(name).close();
    }
  }

  static String state(String name) {
    return STATES.containsKey(name) ? STATES.get(name) + " " + HOLDS.get(name).reason() : "open";
  }

  static String release(String name) {
    HOLDS.get(name).close();
    return "done";
  }
}
