package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;

/** What a handle adds to each question, as an agent is told it. Only a hold has it worked out. */
interface Scope {
  Scope GRANTS = JsonObject::new;

  /** A new object with those fields of a request. */
  JsonObject fields();

  static Scope store(String store, String model, byte[] given) {
    return () -> {
      JsonObject fields = parse(given);
      fields.addProperty("store", store);
      fields.addProperty("model", model);
      fields.add("links", new JsonObject());
      return fields;
    };
  }

  /** A store's links add up, whereas parents replace earlier ones. */
  default Scope about(String resource, byte[] row) {
    return () -> {
      JsonObject fields = fields();
      if (!fields.has("store")) {
        return parse(row);
      }
      JsonObject links = fields.getAsJsonObject("links");
      for (var link : parse(row).getAsJsonObject("links").entrySet()) {
        String key = link.getKey().contains("#") ? link.getKey() : resource + "#" + link.getKey();
        var users = links.asMap().computeIfAbsent(key, absent -> new JsonArray()).getAsJsonArray();
        if (link.getValue() instanceof JsonArray more) {
          users.addAll(more);
        }
      }
      return fields;
    };
  }

  private static JsonObject parse(byte[] json) {
    return JsonParser.parseString(new String(json, UTF_8)).getAsJsonObject();
  }
}
