package inforce;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.gson.JsonObject;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A fake's holds, which are all checked again after each change. */
final class FakeKeeper implements Keeper {
  private final Set<Hold> standing = new HashSet<>();

  /** For each revoked hold that has not ended, whether it does so in its time. */
  private final Map<Hold, CompletableFuture<Boolean>> closing = new HashMap<>();

  @Override
  public synchronized void keep(Hold hold, JsonObject request) {
    String reason = objection(hold);
    if (reason == null) {
      standing.add(hold);
    } else {
      hold.revoke(reason);
    }
  }

  @Override
  public synchronized void end(Hold hold) {
    standing.remove(hold);
    var inTime = closing.remove(hold);
    if (inTime != null) {
      inTime.complete(true);
    }
  }

  /** Revokes the holds that no longer stand, and waits for their sessions. */
  Receipt.Holds settle() {
    var revoked = sift();
    int closed = (int) revoked.stream().filter(CompletableFuture::join).count();
    return new Receipt.Holds(closed, revoked.size() - closed, 0, 0);
  }

  private synchronized List<CompletableFuture<Boolean>> sift() {
    var revoked = new ArrayList<CompletableFuture<Boolean>>();
    for (Hold hold : List.copyOf(standing)) {
      String reason = objection(hold);
      if (reason != null) {
        var inTime = new CompletableFuture<Boolean>();
        standing.remove(hold);
        closing.put(hold, inTime);
        hold.revoke(reason);
        revoked.add(inTime.completeOnTimeout(false, hold.closeWithin.toMillis(), MILLISECONDS));
      }
    }
    return revoked;
  }

  private static String objection(Hold hold) {
    try {
      return hold.check.getAsBoolean() ? null : "denied";
    } catch (NotCurrentException refusal) {
      return "not_current";
    } catch (InforceException error) {
      return "unanswerable";
    }
  }
}
