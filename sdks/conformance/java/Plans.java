import com.google.gson.Gson;
import inforce.Cache;
import inforce.Column;
import inforce.Decision;
import inforce.Field;
import inforce.Plan;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The Java driver's commands for plans and links. */
final class Plans {
  private Plans() {}

  static String linked(Cache cache, List<String> words) {
    String resource = words.get(3);
    List<String> users = Driver.from(words, 5);
    Cache handle =
        words.get(4).isEmpty()
            ? cache.withParents(resource, users)
            : cache.withLinks(resource, Map.of(words.get(4), anonymous(users)));
    Decision decision = handle.check(words.get(1), words.get(2), resource);
    return (decision.allowed() ? "allow " : "deny ") + decision.position();
  }

  /** As the idiom of double braces makes one. */
  @SuppressWarnings("serial")
  private static List<String> anonymous(List<String> users) {
    return new ArrayList<>(users) {};
  }

  static String plan(Cache cache, List<String> words) throws InterruptedException {
    var columns = new HashMap<String, Column>();
    var table = new HashMap<>(Map.of("id", new Field("t.id", Field.Type.INTEGER)));
    for (int at = 7; at < words.size(); at += 5) {
      String name = words.get(at);
      String link = given(words.get(at + 1));
      String kind = given(words.get(at + 2));
      Column column = link == null ? Column.parent(kind) : Column.link(link).withKind(kind);
      columns.put(name, column.withVia(given(words.get(at + 3))));
      table.put(name, new Field("t." + name, Field.Type.INTEGER));
      if (given(words.get(at + 4)) != null) {
        columns.put(name, columns.get(name).withMany());
        table.put(name, new Field("m." + name, Field.Type.INTEGER, "m", "m.id = t.id"));
      }
    }
    String token = given(words.get(1));
    Duration wait = Duration.ofMillis(Long.parseLong(words.get(2)));
    Plan plan =
        wait.isZero()
            ? cache.plan(words.get(3), words.get(4), words.get(5), columns, token)
            : cache.plan(words.get(3), words.get(4), words.get(5), columns, token, wait);
    return plan.position() + " " + render(plan, words.get(6), table);
  }

  private static String render(Plan plan, String format, Map<String, Field> table) {
    return switch (format) {
      case "tree" -> plan.filter();
      case "cerbos" -> plan.cerbos(table);
      default -> new Gson().toJson(plan.sql(Plan.Dialect.valueOf(format.toUpperCase(Locale.ROOT)), table));
    };
  }

  private static String given(String word) {
    return word.isEmpty() ? null : word;
  }
}
