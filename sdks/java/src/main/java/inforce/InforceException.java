package inforce;

/** Any way in which a call gives no answer. None of them is a denial. */
public class InforceException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final String reason;

  InforceException(String reason, String message) {
    super(message);
    this.reason = reason;
  }

  /** A short name that will not change, such as {@code no_majority}. */
  public String reason() {
    return reason;
  }
}
