package inforce;

import java.util.List;

/**
 * A write is in force: every check that starts from now on reflects it, or is refused. Changes are
 * named by their index in the request.
 *
 * @param dryRun nothing was applied, and the rest says what would have happened
 * @param receiptUnavailable the node cannot tell what the write did, and the lists are null
 * @param stillAllowed each revocation after which its subject has the access another way
 * @param stillDenied each grant, join or resume whose subject a suspension still locks out
 * @param peopleReached how many people the write's suspensions lock out
 * @param reachedNobody each suspension of a name that has no grant, group or member
 * @param unchecked the changes that a bound kept the node from following to the end
 * @param redacted the caller may not read, so paths and all that concerns suspensions are left out
 * @param created the id of the store or the model that the write made, or null
 */
public record Receipt(
    long position,
    String token,
    long waitedMs,
    boolean dryRun,
    boolean receiptUnavailable,
    int changed,
    List<Integer> unchanged,
    List<Finding> stillAllowed,
    List<Finding> stillDenied,
    int peopleReached,
    List<Integer> reachedNobody,
    List<Integer> unchecked,
    boolean redacted,
    String created) {

  /**
   * A change that did not have the effect that it suggests.
   *
   * @param check a check that is still allowed, or null
   * @param because null if the receipt is redacted, or past about 1,000 paths
   */
  public record Finding(int change, Question check, Path because) {}

  /**
   * Leads from a check to the {@code grant} that allows it, or to the {@code suspended} subject that
   * denies it. The lists are the chains above the check's names, nearest first.
   *
   * @param kind "granted" or "suspended"
   */
  public record Path(
      String kind,
      HeldGrant grant,
      String suspended,
      List<String> groups,
      List<String> roles,
      List<String> parents) {}

  /** A grant, and its expiry in RFC 3339 unless that is null. */
  public record HeldGrant(String subject, String action, String resource, String expiresAt) {}
}
