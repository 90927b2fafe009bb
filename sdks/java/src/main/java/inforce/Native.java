package inforce;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ref.Cleaner;
import java.nio.file.Files;
import java.nio.file.Path;

/** The Rust reader, from {@code java.library.path} if it is there, and otherwise from the jar. */
final class Native {
  private static final String LIBRARY = "inforce_java";

  /** The ways of waiting, numbered as in inforce.h. */
  static final int GRACE = 0;

  static final int NO_WAIT = -1;

  static final int POLLING = -3;

  /** The length of {@code began}, which a check's attempts share. It is null for an only attempt. */
  static final int BEGAN_WORDS = 4;

  static {
    try {
      System.loadLibrary(LIBRARY);
    } catch (UnsatisfiedLinkError absent) {
      loadFromJar();
    }
  }

  static final Cleaner CLEANER = Cleaner.create();

  private Native() {}

  static native long open(
      byte[] path,
      int graceMs,
      String[] fallback,
      byte[] token,
      byte[] caFile,
      int timeoutMs,
      byte[] decisionLog);

  static native long forRequest(long cache);

  static native long store(long cache, String store, String model, byte[] given);

  static native long about(long cache, String resource, byte[] row);

  static native byte[] plan(long cache, byte[] question, String atLeast, int waitMs, long[] began);

  static native byte[] render(byte[] plan, byte[] rendering);

  static native void close(long cache);

  /** Returns twice the position, plus one if the check is allowed. */
  static native long check(
      long cache,
      String subject,
      String action,
      String resource,
      String atLeast,
      int waitMs,
      long[] began);

  /** Takes three names for each question, fills in the answers, and returns the position. */
  static native long checkMany(
      long cache, String[] names, String atLeast, int waitMs, long[] began, boolean[] answers);

  static native long fakeNew();

  static native void fakeFree(long fake);

  /** Returns a handle, as {@link #open} does. */
  static native long fakeCache(long fake);

  /** Takes the body of a write, and returns that of its reply. */
  static native byte[] fakePost(long fake, byte[] request);

  static native void fakeRefuse(long fake, String reason);

  static native void fakeRecover(long fake);

  static native void fakeAdvance(long fake, long ms);

  /** Called by the native methods, with a kind that is numbered as in inforce.h. */
  private static void fail(int kind, String reason, String message) {
    throw switch (kind) {
      case 1 -> new NotCurrentException(reason, message);
      case 2 -> new BadArgumentException(reason, message);
      case 3 -> new UnanswerableException(reason, message);
      default -> new InforceException(reason, message);
    };
  }

  private static void loadFromJar() {
    String name = System.mapLibraryName(LIBRARY);
    try (InputStream library = Native.class.getResourceAsStream(name)) {
      if (library == null) {
        throw new UnsatisfiedLinkError("this jar was built for another system: it has no " + name);
      }
      // Written in place, the file stays ours alone.
      Path copy = Files.createTempFile(null, name);
      try {
        try (OutputStream file = Files.newOutputStream(copy)) {
          library.transferTo(file);
        }
        System.load(copy.toAbsolutePath().toString());
      } finally {
        // Windows keeps a file that is loaded.
        copy.toFile().delete();
      }
    } catch (IOException error) {
      throw new UncheckedIOException("cannot unpack inforce's native library", error);
    }
  }
}
