package inforce;

import java.util.List;

/**
 * A write is in force: every check that starts from now on reflects it, or is refused. Changes are
 * named by their index in the request.
 *
 * @param verdict "verified", "access_remains" or "unverified": see {@link #verified}
 * @param dryRun nothing was applied, and the rest says what would have happened
 * @param receiptUnavailable the node cannot or may not tell what the write did, and the lists are null
 * @param stillAllowed each revocation after which its subject has the access another way
 * @param stillDenied each grant, join or resume whose subject a suspension still locks out
 * @param nowAllowed each removal of a tuple that gave access, because the tuple was a block
 * @param alsoCovered each lock-out or resume of a typed name, which covers a second subject
 * @param peopleReached how many people the write's suspensions lock out
 * @param reachedNobody each suspension of a name that has no grant, group or member
 * @param unchecked the changes that were not followed to their end
 * @param unverified the removals and lock-outs that are unchecked, or reached nobody
 * @param redacted the receipt is unavailable because the caller lacks the right {@code read}
 * @param created the id of the store or the model that the write made, or null
 * @param holds null in a dry run, and if the node cannot or may not tell
 */
public record Receipt(
    long position,
    String token,
    long waitedMs,
    String verdict,
    boolean dryRun,
    boolean receiptUnavailable,
    int changed,
    List<Integer> unchanged,
    List<Finding> stillAllowed,
    List<Finding> stillDenied,
    List<Finding> nowAllowed,
    List<Covered> alsoCovered,
    int peopleReached,
    List<Integer> reachedNobody,
    List<Integer> unchecked,
    List<Integer> unverified,
    boolean redacted,
    String created,
    Holds holds) {

  /** A node leaves these lists out if they are empty. */
  public Receipt {
    nowAllowed = nowAllowed == null && !receiptUnavailable ? List.of() : nowAllowed;
    alsoCovered = alsoCovered == null && !receiptUnavailable ? List.of() : alsoCovered;
    unverified = unverified == null && !receiptUnavailable ? List.of() : unverified;
  }

  /**
   * The one answer that a script needs: whether each removal and lock-out was followed to its end,
   * and left no access. The write is in force either way.
   */
  public boolean verified() {
    return "verified".equals(verdict);
  }

  /**
   * What became of the open sessions that a write took away.
   *
   * @param unconfirmed those whose applications were told, and have not confirmed in time
   * @param serversUnheard the servers with holds that have not said whether the write took any
   * @param unheardEndWithinMs this long after the reply, those servers have revoked such holds too
   */
  public record Holds(int closed, int unconfirmed, int serversUnheard, int unheardEndWithinMs) {}

  /**
   * A change that did not have the effect that it suggests.
   *
   * @param check the check that {@code because} is about, or null
   * @param because null past about 1,000 paths
   */
  public record Finding(int change, Question check, Path because) {}

  /**
   * Leads from a check to the {@code grant} that allows it, or to the {@code suspended} subject that
   * denies it. The lists are the chains above the check's names, nearest first.
   *
   * @param kind "granted" or "suspended", or under a model "related", "excluded" or "not_related"
   * @param tuples those that prove the check, or its exclusion
   * @param tombstones removed tuples that still block
   * @param by the relation that excludes, as object#relation
   * @param lacks where a tuple was sought in vain, in the same form
   */
  public record Path(
      String kind,
      HeldGrant grant,
      String suspended,
      List<String> groups,
      List<String> roles,
      List<String> parents,
      String model,
      List<HeldTuple> tuples,
      List<HeldTuple> tombstones,
      String by,
      List<String> lacks) {}

  /** A subject that a change covers besides the name that it spells, as user:ana covers ana. */
  public record Covered(int change, String subject) {}

  /** A tuple as it was written. Its condition and its expiry may be null. */
  public record HeldTuple(
      String user, String relation, String object, Condition condition, String expiresAt) {}

  /** A grant, and its expiry in RFC 3339 unless that is null. */
  public record HeldGrant(String subject, String action, String resource, String expiresAt) {}
}
