package inforce;

/** The store has no answer: it or its model is gone, say. Asking again will not help. */
public final class UnanswerableException extends InforceException {
  private static final long serialVersionUID = 1;

  UnanswerableException(String reason, String message) {
    super(reason, message);
  }
}
