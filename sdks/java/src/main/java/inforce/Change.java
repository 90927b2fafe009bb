package inforce;

import com.google.gson.JsonElement;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;

/** One change that {@link Admin#write} can make. All but a new store or model are idempotent. */
public final class Change {
  private final Map<String, Object> fields;

  private Change(String op, Map<String, Object> operands) {
    fields = new HashMap<>(operands);
    fields.put("op", op);
  }

  /** Lets {@code subject} do {@code action} on {@code resource}. */
  public static Change grant(String subject, String action, String resource) {
    return new Change("grant", Map.of("subject", subject, "action", action, "resource", resource));
  }

  /** The same, until {@code expiresAt}. */
  public static Change grant(String subject, String action, String resource, Instant expiresAt) {
    Change change = grant(subject, action, resource);
    change.fields.put("expires_at", expiresAt.toString());
    return change;
  }

  /** Takes exactly that grant away. */
  public static Change revoke(String subject, String action, String resource) {
    return new Change("revoke", Map.of("subject", subject, "action", action, "resource", resource));
  }

  /** Removes every grant and membership of {@code subject}. */
  public static Change revokeAll(String subject) {
    return new Change("revoke_all", Map.of("subject", subject));
  }

  /** Locks {@code subject} and all its members out, whatever they hold. */
  public static Change suspend(String subject) {
    return new Change("suspend", Map.of("subject", subject));
  }

  /** Lifts a suspension. */
  public static Change resume(String subject) {
    return new Change("resume", Map.of("subject", subject));
  }

  /** Makes {@code subject} a member of {@code group}. */
  public static Change join(String subject, String group) {
    return new Change("join", Map.of("subject", subject, "group", group));
  }

  /** Ends that membership. */
  public static Change leave(String subject, String group) {
    return new Change("leave", Map.of("subject", subject, "group", group));
  }

  /** Makes {@code role} stand for exactly {@code actions}. */
  public static Change defineRole(String role, List<String> actions) {
    return new Change("define_role", Map.of("role", role, "actions", List.copyOf(actions)));
  }

  /** Puts {@code resource} under {@code parent}, so that grants on the parent reach it. */
  public static Change setParent(String resource, String parent) {
    return new Change("set_parent", Map.of("resource", resource, "parent", parent));
  }

  /** Takes {@code resource} out from under {@code parent}. */
  public static Change unsetParent(String resource, String parent) {
    return new Change("unset_parent", Map.of("resource", resource, "parent", parent));
  }

  /** Makes a store, whose id is {@link Receipt#created}. This must be the only change. */
  public static Change createStore(String name) {
    return new Change("create_store", Map.of("name", name));
  }

  /** Removes a store, with its models and tuples. This must be the only change. */
  public static Change deleteStore(String store) {
    return new Change("delete_store", Map.of("store", store));
  }

  /**
   * Makes OpenFGA's JSON the newest model, whose id is {@link Receipt#created}. This must be the
   * only change.
   */
  public static Change writeModel(String store, String definition) {
    return new Change("write_model", Map.of("store", store, "definition", parse(definition)));
  }

  /** Makes checks that pin this older model fail. This must be the only change. */
  public static Change retireModel(String store, String model) {
    return new Change("retire_model", Map.of("store", store, "model", model));
  }

  /** Has checks bring the tuples of a relation such as {@code chart#ward}. Must be the only change. */
  public static Change supply(String store, String relation) {
    return new Change("supply", Map.of("store", store, "relation", relation));
  }

  /** Keeps them in the store again. This must be the only change. */
  public static Change unsupply(String store, String relation) {
    return new Change("unsupply", Map.of("store", store, "relation", relation));
  }

  /** Gives {@code user} the {@code relation} on {@code object}. */
  public static Change writeTuple(String store, String user, String relation, String object) {
    return tuple("write_tuple", store, user, relation, object);
  }

  /** The same, until {@code expiresAt}. */
  public static Change writeTuple(
      String store, String user, String relation, String object, Instant expiresAt) {
    Change change = writeTuple(store, user, relation, object);
    change.fields.put("expires_at", expiresAt.toString());
    return change;
  }

  /** The same {@link #writeTuple}, whose tuple counts only while {@code condition} holds. */
  public Change when(Condition condition) {
    Change change = new Change((String) fields.get("op"), fields);
    change.fields.put("condition", condition);
    return change;
  }

  /** The same {@link #writeTuple}, with a rule for a tuple that exists already. */
  public Change withOldCondition(OldCondition rule) {
    Change change = new Change((String) fields.get("op"), fields);
    change.fields.put("old_condition", rule.name().toLowerCase(Locale.ROOT));
    return change;
  }

  /** Removes exactly that tuple. */
  public static Change deleteTuple(String store, String user, String relation, String object) {
    return tuple("delete_tuple", store, user, relation, object);
  }

  private static Change tuple(String op, String store, String user, String relation, String object) {
    return new Change(
        op, Map.of("store", store, "user", user, "relation", relation, "object", object));
  }

  private static JsonElement parse(String json) {
    try {
      return JsonParser.parseString(json);
    } catch (JsonParseException error) {
      throw new BadArgumentException("bad_request", "that is not JSON: " + error.getMessage());
    }
  }

  Map<String, Object> fields() {
    return fields;
  }

  @Override
  public String toString() {
    return fields.toString();
  }
}
