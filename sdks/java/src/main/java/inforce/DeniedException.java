package inforce;

/** The permission that was to be held is denied. Only {@link Cache#hold} throws this. */
public final class DeniedException extends InforceException {
  private static final long serialVersionUID = 1;

  DeniedException() {
    super("denied", "there is no such permission to hold");
  }
}
