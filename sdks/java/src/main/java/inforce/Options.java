package inforce;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/**
 * The settings of a {@link Cache}. Null stands for a default.
 *
 * @param grace how long after a lapse checks still wait for the renewal, by default 1 s
 * @param fallback agents to ask at once when the cache refuses: https, except on loopback
 * @param token their bearer token
 * @param caFile the authorities to trust, instead of the system's
 * @param timeout the longest that one of them may take, by default 250 ms
 * @param decisionLog the directory in which to record every check, by default $INFORCE_DECISION_LOG
 */
public record Options(
    Duration grace,
    List<String> fallback,
    String token,
    Path caFile,
    Duration timeout,
    Path decisionLog) {
  public static final Options DEFAULT = new Options(null, List.of(), null, null, null, null);

  public Options withGrace(Duration grace) {
    return new Options(grace, fallback, token, caFile, timeout, decisionLog);
  }

  public Options withFallback(List<String> fallback) {
    return new Options(grace, fallback, token, caFile, timeout, decisionLog);
  }

  public Options withCredentials(String token, Path caFile) {
    return new Options(grace, fallback, token, caFile, timeout, decisionLog);
  }

  public Options withTimeout(Duration timeout) {
    return new Options(grace, fallback, token, caFile, timeout, decisionLog);
  }

  public Options withDecisionLog(Path decisionLog) {
    return new Options(grace, fallback, token, caFile, timeout, decisionLog);
  }

  /** Leaves out the token. */
  @Override
  public String toString() {
    return "Options[grace=%s, fallback=%s, timeout=%s]".formatted(grace, fallback, timeout);
  }
}
