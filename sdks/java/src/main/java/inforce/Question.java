package inforce;

/** May this subject do this action on this resource? */
public record Question(String subject, String action, String resource) {}
