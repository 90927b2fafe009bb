package inforce;

/** The cache cannot prove that it is current. Try again, here or on another server. */
public final class NotCurrentException extends InforceException {
  private static final long serialVersionUID = 1;

  NotCurrentException(String reason, String message) {
    super(reason, message);
  }
}
