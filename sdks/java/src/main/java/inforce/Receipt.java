package inforce;

/** A write is in force: every check that starts from now on reflects it, or is refused. */
public record Receipt(long position, String token, long waitedMs) {}
