package inforce;

import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Copies a caller's collections into classes that any Gson writes. Before 2.11 it writes an
 * anonymous class as null, which for a link says that there is none.
 */
final class Plain {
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
