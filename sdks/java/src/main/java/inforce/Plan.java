package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** The rows on which a check would allow an action. Make one for each query. */
public final class Plan {
  /** A database's SQL. */
  public enum Dialect {
    POSTGRESQL,
    SQLITE
  }

  /**
   * A condition for WHERE, with question marks. Give each parameter to {@code setObject}: it is a
   * {@code String[]} for PostgreSQL, and a {@code String} for SQLite.
   */
  public record Sql(String text, List<Object> params) {}

  private record Rendering(String format, Map<String, Field> table, String placeholder) {}

  private final byte[] planned;
  private final JsonObject fields;

  Plan(byte[] planned) {
    this.planned = planned;
    this.fields = parse(planned).getAsJsonObject();
  }

  /** The position of the state that gave it. */
  public long position() {
    return fields.get("position").getAsLong();
  }

  /** The same as a token. */
  public String token() {
    return fields.get("token").getAsString();
  }

  /** As JSON: {@code false}, or a tree of {@code and}, {@code or}, {@code in} and {@code not_in}. */
  public String filter() {
    return fields.get("filter").toString();
  }

  /** {@code table} says where {@code id} and each column are: by default, text under that name. */
  public Sql sql(Dialect dialect, Map<String, Field> table) {
    JsonObject sql = render(dialect.name().toLowerCase(Locale.ROOT), table).getAsJsonObject();
    var params = sql.getAsJsonArray("params").asList().stream().map(Plan::parameter);
    return new Sql(sql.get("text").getAsString(), params.toList());
  }

  /** As JSON, the filter of a PlanResources reply. It reads only the table's types. */
  public String cerbos(Map<String, Field> table) {
    return render("cerbos", table).toString();
  }

  private JsonElement render(String format, Map<String, Field> table) {
    return parse(Native.render(planned, Cache.json(new Rendering(format, table, "?"))));
  }

  private static Object parameter(JsonElement ids) {
    if (!ids.isJsonArray()) {
      return ids.getAsString();
    }
    return ids.getAsJsonArray().asList().stream().map(JsonElement::getAsString).toArray(String[]::new);
  }

  private static JsonElement parse(byte[] json) {
    return JsonParser.parseString(new String(json, UTF_8));
  }
}
