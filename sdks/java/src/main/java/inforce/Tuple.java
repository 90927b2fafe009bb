package inforce;

/** Gives a user a relation on an object, while {@code condition} holds unless that is null. */
public record Tuple(String user, String relation, String object, Condition condition) {
  /** One with no condition. */
  public Tuple(String user, String relation, String object) {
    this(user, relation, object, null);
  }
}
