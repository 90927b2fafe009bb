package inforce;

/**
 * A column in which rows name other objects. Start with {@link #link(String)} or {@link #parent}.
 *
 * @param link the relation whose users it holds, in place of any stored tuples
 * @param kind which users, such as {@code group#member}, if the relation admits several
 * @param many whether a row may have several values
 * @param via the column from whose object the relation starts, or null for the row
 */
public record Column(String link, String kind, boolean many, String via) {
  /** Holds the one user that each row has in {@code relation}, if it has any. */
  public static Column link(String relation) {
    return new Column(relation, null, false, null);
  }

  /** For grants: holds the name of each row's parent, without this {@code prefix}. */
  public static Column parent(String prefix) {
    return new Column(null, prefix, false, null);
  }

  /** The same, for one kind of user. */
  public Column withKind(String kind) {
    return new Column(link, kind, many, via);
  }

  /** The same, with any number of values. */
  public Column withMany() {
    return new Column(link, kind, true, via);
  }

  /** The same, starting from another column's object. */
  public Column withVia(String via) {
    return new Column(link, kind, many, via);
  }
}
