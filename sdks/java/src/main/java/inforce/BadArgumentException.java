package inforce;

/** A name, a token or a setting is malformed. Asking again will not help. */
public final class BadArgumentException extends InforceException {
  private static final long serialVersionUID = 1;

  BadArgumentException(String reason, String message) {
    super(reason, message);
  }
}
