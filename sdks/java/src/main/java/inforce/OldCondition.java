package inforce;

/** What a write may do to the condition of a tuple that exists already. */
public enum OldCondition {
  /** The write is refused if its condition, context or expiry differs. */
  KEEP,
  /** The write may give another condition, but is refused if it gives none. This is the default. */
  REPLACE,
  /** The write may also leave the tuple with no condition. */
  REMOVE
}
