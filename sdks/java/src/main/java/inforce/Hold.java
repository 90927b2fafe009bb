package inforce;

import com.google.gson.JsonObject;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.function.BooleanSupplier;

/**
 * A permission that is held for as long as a session lasts. See {@link Cache#hold}. Thread-safe.
 *
 * <p>A receipt counts the session as closed once the hold is closed and {@code onRevoke} is not
 * running. That {@code onRevoke} has returned proves nothing: the session may still be at work on
 * input that was buffered.
 */
public final class Hold implements AutoCloseable {
  /** It grows, so that a callback which is stuck delays no other. */
  static final Executor THREADS =
      Executors.newCachedThreadPool(
          task -> {
            var thread = new Thread(task, "inforce-holds");
            thread.setDaemon(true);
            return thread;
          });

  final BooleanSupplier check;
  final Duration closeWithin;

  /** The hold's names at an agent, whose lock guards them. */
  long tag;

  String id;

  private final Keeper keeper;
  private final Object lock = new Object();
  private AutoCloseable onRevoke;
  private volatile String reason;
  private boolean isClosing;
  private boolean isReleased;

  Hold(Keeper keeper, BooleanSupplier check, Duration closeWithin) {
    this.keeper = keeper;
    this.check = check;
    this.closeWithin = closeWithin;
  }

  /** Why it was revoked, such as "denied" or "not_current". Null while it stands. */
  public String reason() {
    return reason;
  }

  /** Says that the session has ended. It may be called again. */
  @Override
  public void close() {
    synchronized (lock) {
      isReleased = true;
      if (isClosing) {
        return;
      }
    }
    keeper.end(this);
  }

  Hold take(JsonObject request, AutoCloseable onRevoke) {
    try {
      keeper.keep(this, request);
      synchronized (lock) {
        // A revocation can overtake the keeper's reply.
        if ("denied".equals(reason)) {
          throw new DeniedException();
        }
        if (reason != null) {
          throw new NotCurrentException(reason, "the hold was revoked as it was taken");
        }
        this.onRevoke = onRevoke;
      }
      return this;
    } catch (RuntimeException error) {
      close();
      throw error;
    }
  }

  void revoke(String why) {
    synchronized (lock) {
      if (reason != null || isReleased) {
        return;
      }
      reason = why;
      if (onRevoke == null) {
        return;
      }
      isClosing = true;
    }
    THREADS.execute(this::closeSession);
  }

  private void closeSession() {
    try {
      onRevoke.close();
    } catch (Exception error) {
      String message = "onRevoke failed, so its session may still be open";
      System.getLogger("inforce").log(Level.ERROR, message, error);
    } finally {
      boolean isOver;
      synchronized (lock) {
        isClosing = false;
        isOver = isReleased;
      }
      if (isOver) {
        keeper.end(this);
      }
    }
  }
}
