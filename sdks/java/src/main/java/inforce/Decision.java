package inforce;

/** The answer to a check, and the position of the state that gave it. */
public record Decision(boolean allowed, long position) {}
