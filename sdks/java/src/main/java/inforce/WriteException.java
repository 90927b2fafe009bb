package inforce;

/** A write is not known to be in force. */
public final class WriteException extends InforceException {
  private static final long serialVersionUID = 1;

  /** What became of the write. */
  public enum Outcome {
    /** The write changed nothing, and never will. */
    NOT_APPLIED,
    /** The write may have been applied, or may yet be. Send it again under the same id. */
    UNKNOWN
  }

  private final Outcome outcome;
  private final String id;

  WriteException(String reason, String message, Outcome outcome, String id) {
    super(reason, message);
    this.outcome = outcome;
    this.id = id;
  }

  /** What became of the write, by any of its attempts. */
  public Outcome outcome() {
    return outcome;
  }

  /** The write's idempotency key. */
  public String id() {
    return id;
  }
}
