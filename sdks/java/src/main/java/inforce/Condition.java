package inforce;

import java.util.Map;

/** One of a model's conditions, with values for some of its parameters. */
public record Condition(String name, Map<String, ?> context) {
  /** A null {@code context} has no values. */
  public Condition {
    context = context == null ? Map.of() : Plain.map(context);
  }
}
