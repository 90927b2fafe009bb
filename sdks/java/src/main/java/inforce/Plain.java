package inforce;

import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Copies a caller's collections into classes that any Gson writes. Before 2.11 it writes an
 * anonymous class as null, which for a link says that there is none.
 */
final class Plain {
  /**
   * Writes a caller's values, so that a tuple and a check spell them alike. A null in a context is
   * passed on, for a tuple without that value would take the check's.
   */
  static final Gson JSON = new GsonBuilder().serializeNulls().create();

  private Plain() {}

  /** Every map and collection in {@code value} is copied. Nulls are kept. */
  static Object copy(Object value) {
    if (value instanceof Map<?, ?> map) {
      return map(map);
    }
    if (value instanceof Collection<?> items) {
      var copied = new ArrayList<Object>();
      items.forEach(item -> copied.add(copy(item)));
      return copied;
    }
    return value;
  }

  static <K> Map<K, Object> map(Map<K, ?> map) {
    var copied = new LinkedHashMap<K, Object>();
    map.forEach((key, value) -> copied.put(key, copy(value)));
    return copied;
  }
}
