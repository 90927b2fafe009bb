package inforce;

/**
 * Every commit of a source's database up to {@code lsn} is in force.
 *
 * @param token what a check can demand
 * @param badRows the source's rows that give no tuple although they should, whichever commit wrote them
 */
public record Commit(String lsn, String token, long badRows) {}
