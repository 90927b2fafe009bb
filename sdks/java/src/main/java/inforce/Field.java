package inforce;

import com.google.gson.annotations.SerializedName;

/**
 * Where a column is in the database. Its SQL goes into the query as it is.
 *
 * @param sql an expression for its value, or null for the column's name
 * @param type the type of that value
 * @param from for a column that is many: what has a row for each value, as {@code chart_teams t}
 * @param where which of those belong to the outer row, as {@code t.chart_id = charts.id}
 */
public record Field(String sql, Type type, String from, String where) {
  /** How a database keeps an id. */
  public enum Type {
    @SerializedName("text")
    TEXT,
    @SerializedName("integer")
    INTEGER,
    @SerializedName("uuid")
    UUID
  }

  /** One of which each row has one value. */
  public Field(String sql, Type type) {
    this(sql, type, null, null);
  }
}
