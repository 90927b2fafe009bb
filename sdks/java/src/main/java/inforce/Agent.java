package inforce;

import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * Keeps holds at the local agent, over its Unix socket.
 *
 * <p>All of a process's holds share one stream, on which the agent sends revocations and heartbeats.
 * One thread reads it, and revokes every hold if it ends or falls silent. Another confirms the
 * sessions that have ended, many to a request. Each request has its own connection.
 */
final class Agent implements Keeper {
  /** After this much silence the agent counts as frozen, or without a lease. */
  private static final long SILENCE_MS = 1_000;

  /** A confirmation that no agent has heard is sent again after this long. */
  private static final long CONFIRM_AGAIN_MS = 250;

  private static final int IDS_AT_ONCE = 1_000;
  private static final byte[] NO_BODY = {};
  private static final Map<Path, Agent> ALL = new ConcurrentHashMap<>();

  private final Path socket;
  private final Object opening = new Object();
  private final Map<Long, Hold> holds = new HashMap<>();
  private final List<String> ended = new ArrayList<>();
  private String stream;
  private long lastTag;
  private boolean isConfirming;

  private Agent(Path socket) {
    this.socket = socket;
  }

  static Agent of(Path cache) {
    return ALL.computeIfAbsent(Path.of(cache.toAbsolutePath() + ".sock"), Agent::new);
  }

  @Override
  public void keep(Hold hold, JsonObject request) {
    try {
      request.addProperty("stream", file(hold));
      request.addProperty("tag", hold.tag);
      try (var reply = AgentReply.to(socket, "POST /v1/holds", Cache.json(request))) {
        JsonObject event = reply.next();
        if (!event.get("event").getAsString().equals("held")) {
          throw new DeniedException();
        }
        synchronized (this) {
          hold.id = event.get("hold").getAsString();
        }
      }
    } catch (IOException error) {
      String why = "the agent is down or starting, or this server may not have holds";
      throw new NotCurrentException("no_agent", socket + ": " + error.getMessage() + ": " + why);
    }
  }

  @Override
  public synchronized void end(Hold hold) {
    holds.remove(hold.tag);
    if (hold.id != null) {
      confirm(hold.id);
    }
    hold.id = null;
  }

  /**
   * Gives the hold its tag before it is asked for, since a revocation can overtake the reply. Returns
   * the stream, which it opens if there is none.
   */
  private String file(Hold hold) throws IOException {
    synchronized (opening) {
      synchronized (this) {
        hold.tag = ++lastTag;
        holds.put(hold.tag, hold);
        if (stream != null) {
          return stream;
        }
      }
      return open();
    }
  }

  private String open() throws IOException {
    var reply = AgentReply.to(socket, "POST /v1/holds/streams", NO_BODY);
    try {
      String opened = reply.next().get("stream").getAsString();
      synchronized (this) {
        Hold.THREADS.execute(() -> listen(reply));
        stream = opened;
      }
      return opened;
    } catch (IOException error) {
      reply.close();
      throw error;
    }
  }

  private void listen(AgentReply reply) {
    try (reply) {
      reply.tolerate(SILENCE_MS, this::revokeAll);
      while (true) {
        JsonObject event = reply.next();
        if (event.get("event").getAsString().equals("revoked")) {
          revoke(event);
        }
      }
    } catch (IOException silenceOrEnd) {
      // However the stream has ended, its holds end with it.
    } finally {
      abandonStream().forEach(hold -> hold.revoke("not_current"));
    }
  }

  /** Returns whether a session is open. To hang up would tell the agent that it has ended. */
  private boolean revokeAll() {
    List<Hold> open;
    synchronized (this) {
      open = List.copyOf(holds.values());
    }
    open.forEach(hold -> hold.revoke("not_current"));
    return !open.isEmpty();
  }

  private synchronized List<Hold> abandonStream() {
    var abandoned = List.copyOf(holds.values());
    holds.clear();
    stream = null;
    return abandoned;
  }

  private void revoke(JsonObject event) {
    String id = event.get("hold").getAsString();
    Hold hold;
    synchronized (this) {
      hold = holds.get(event.get("tag").getAsLong());
      if (hold == null) {
        confirm(id);
        return;
      }
      hold.id = id;
    }
    hold.revoke(event.get("reason").getAsString());
  }

  private synchronized void confirm(String id) {
    ended.add(id);
    if (!isConfirming) {
      // No daemon, so that a program which ends with its session still confirms it.
      var thread = new Thread(this::sendEnded, "inforce-confirm");
      thread.setDaemon(false);
      thread.start();
      isConfirming = true;
    }
  }

  private void sendEnded() {
    for (String ids; !(ids = takeEnded()).isEmpty(); ) {
      try {
        AgentReply.to(socket, "DELETE /v1/holds/" + ids, NO_BODY).close();
      } catch (IOException | NotCurrentException unheard) {
        confirmLater(ids);
        return;
      } catch (InforceException unknown) {
        // The agent has forgotten them already.
      }
    }
  }

  /** Their sessions count as open until an agent has heard, or this process has exited. */
  private synchronized void confirmLater(String ids) {
    ended.addAll(List.of(ids.split(",")));
    CompletableFuture.delayedExecutor(CONFIRM_AGAIN_MS, TimeUnit.MILLISECONDS, Hold.THREADS)
        .execute(this::sendEnded);
  }

  private synchronized String takeEnded() {
    List<String> batch = ended.subList(0, Math.min(ended.size(), IDS_AT_ONCE));
    String ids = String.join(",", batch);
    batch.clear();
    isConfirming = !ids.isEmpty();
    return ids;
  }
}
