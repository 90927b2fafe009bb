package inforce;

/** The permissions are nested beyond the bounds. Only an administrator can help. */
public final class TooComplexException extends InforceException {
  private static final long serialVersionUID = 1;

  TooComplexException(String reason, String message) {
    super(reason, message);
  }
}
