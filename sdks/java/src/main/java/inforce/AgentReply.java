package inforce;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.gson.JsonObject;
import com.google.gson.JsonParseException;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.function.BooleanSupplier;

/**
 * The lines of one reply from the agent's Unix socket, which Java's HTTP client cannot reach. In
 * HTTP/1.0 a reply has no chunks, and ends with its connection.
 */
final class AgentReply implements Closeable {
  /** The agent itself gives up on a hold after 4 s. */
  private static final long TIMEOUT_MS = 5_000;

  private final SocketChannel channel = SocketChannel.open(StandardProtocolFamily.UNIX);
  private final BufferedReader lines = new BufferedReader(new InputStreamReader(new Input(), UTF_8));
  private Selector selector;
  private long patienceMs = TIMEOUT_MS;
  private BooleanSupplier onSilence = () -> false;

  private AgentReply() throws IOException {}

  /** Sends a request, and throws the problem if that is the reply. */
  static AgentReply to(Path socket, String route, byte[] body) throws IOException {
    var reply = new AgentReply();
    try {
      reply.send(socket, route, body);
      reply.readHead();
      return reply;
    } catch (IOException | RuntimeException error) {
      reply.close();
      throw error;
    }
  }

  /** The next line. It throws if the reply ends first. */
  JsonObject next() throws IOException {
    try {
      return JsonParser.parseString(line()).getAsJsonObject();
    } catch (JsonParseException error) {
      throw new IOException("the reply broke off", error);
    }
  }

  /** From now on, reading fails after this much silence, unless {@code onSilence} says to wait on. */
  void tolerate(long silenceMs, BooleanSupplier onSilence) {
    patienceMs = silenceMs;
    this.onSilence = onSilence;
  }

  @Override
  public void close() throws IOException {
    try (channel) {
      if (selector != null) {
        selector.close();
      }
    }
  }

  private void send(Path socket, String route, byte[] body) throws IOException {
    selector = Selector.open();
    channel.configureBlocking(false);
    channel.connect(UnixDomainSocketAddress.of(socket));
    while (!channel.finishConnect()) {
      await(SelectionKey.OP_CONNECT);
    }
    String head = route + " HTTP/1.0\r\nHost: localhost\r\nContent-Length: " + body.length;
    ByteBuffer[] request = {UTF_8.encode(head + "\r\n\r\n"), ByteBuffer.wrap(body)};
    while (request[0].hasRemaining() || request[1].hasRemaining()) {
      if (channel.write(request) == 0) {
        await(SelectionKey.OP_WRITE);
      }
    }
  }

  private void readHead() throws IOException {
    String first = line();
    while (!line().isEmpty()) {
      // No header matters.
    }
    int status = Integer.parseInt(first.split(" ")[1]);
    if (status < 300) {
      return;
    }
    JsonObject problem = next();
    String type = problem.get("type").getAsString();
    String detail = problem.get("detail").getAsString();
    throw switch (status) {
      case 408, 410, 429, 503 -> new NotCurrentException(type, detail);
      case 400, 403, 413 -> new BadArgumentException(type, detail);
      default -> new UnanswerableException(type, detail);
    };
  }

  private String line() throws IOException {
    String line = lines.readLine();
    if (line == null) {
      throw new EOFException("the reply broke off");
    }
    return line;
  }

  private void await(int operation) throws IOException {
    channel.register(selector, operation);
    while (selector.select(key -> {}, patienceMs) == 0) {
      boolean isInterrupted = Thread.currentThread().isInterrupted();
      if (isInterrupted || !onSilence.getAsBoolean()) {
        throw new IOException(isInterrupted ? "interrupted" : "no reply");
      }
    }
  }

  private final class Input extends InputStream {
    @Override
    public int read(byte[] into, int offset, int length) throws IOException {
      int count;
      while ((count = channel.read(ByteBuffer.wrap(into, offset, length))) == 0 && length > 0) {
        await(SelectionKey.OP_READ);
      }
      return count;
    }

    @Override
    public int read() throws IOException {
      byte[] one = new byte[1];
      return read(one, 0, 1) < 0 ? -1 : Byte.toUnsignedInt(one[0]);
    }
  }
}
