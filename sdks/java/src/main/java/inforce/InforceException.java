package inforce;

/** The base of the SDK's exceptions. Only {@link DeniedException} is a denial. */
public class InforceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;

  InforceException(String reason, String message) {
    super(message);
    this.reason = reason;
  }

  /** A stable error code, such as {@code no_majority}. */
  public String reason() {
    return reason;
  }
}
