import inforce.Change;
import inforce.Condition;
import inforce.Fake;
import java.util.List;
import java.util.Map;

/** Writes a tuple whose context holds a record, and prints what checks with such records say. */
final class Places {
  private static final String MODEL =
      """
      {"schema_version": "1.1",
       "type_definitions": [
         {"type": "user"},
         {"type": "chart", "relations": {"treats": {"this": {}}}, "metadata": {"relations":
           {"treats": {"directly_related_user_types": [{"type": "user", "condition": "at"}]}}}}],
       "conditions": {"at": {"name": "at", "expression": "here == post", "parameters": {
         "here": %1$s, "post": %1$s}}}}
      """
          .formatted(
              """
              {"type_name": "TYPE_NAME_MAP", "generic_types": [{"type_name": "TYPE_NAME_STRING"}]}
              """);

  record Place(String wardId) {}

  public static void main(String[] arguments) throws InterruptedException {
    var fake = new Fake();
    var at = new Condition("at", Map.of("post", new Place("4")));
    fake.admin().write(Change.createStore("hospital"));
    fake.admin().write(Change.writeModel("hospital", MODEL));
    fake.admin().write(Change.writeTuple("hospital", "user:ana", "treats", "chart:1").when(at));
    for (String ward : arguments) {
      var store = fake.cache().store("hospital", null, Map.of("here", new Place(ward)), List.of());
      System.out.println(store.check("user:ana", "treats", "chart:1").allowed() ? "allow" : "deny");
    }
  }
}
