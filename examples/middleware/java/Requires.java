import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.Filter;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import inforce.BadArgumentException;
import inforce.Cache;
import inforce.InforceException;
import inforce.NotCurrentException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Lets a request through only if its user may do an action on the resource in its path. It is
 * shown on the JDK's own server, and a servlet filter has the same shape. The handler can make
 * further checks with {@link #REQUEST}, and all share one proof.
 *
 * <p>It must stand behind a proxy that signs people in, and names them in the header Remote-User.
 */
public final class Requires extends Filter {
  /** The handle of the request that this thread serves. */
  static final ThreadLocal<Cache> REQUEST = new ThreadLocal<>();

  private final Cache cache;
  private final String action;

  Requires(Cache cache, String action) {
    this.cache = cache;
    this.action = action;
  }

  @Override
  public void doFilter(HttpExchange exchange, Chain chain) throws IOException {
    REQUEST.set(cache.forRequest());
    try {
      int status = judge(exchange);
      if (status == 200) {
        chain.doFilter(exchange);
      } else {
        exchange.sendResponseHeaders(status, -1);
      }
    } finally {
      REQUEST.remove();
    }
  }

  private int judge(HttpExchange exchange) {
    try {
      String resource = exchange.getRequestURI().getRawPath().substring(1);
      return REQUEST.get().check(user(exchange), action, resource).allowed() ? 200 : 403;
    } catch (NotCurrentException refusal) {
      // Not a denial: this server does not know, and another may.
      exchange.getResponseHeaders().set("Retry-After", "1");
      return 503;
    } catch (BadArgumentException | CharacterCodingException malformed) {
      return 400;
    } catch (InforceException other) {
      return 500;
    }
  }

  /** The server hands over a header's bytes as if they were Latin-1. */
  private static String user(HttpExchange exchange) throws CharacterCodingException {
    String header = Objects.toString(exchange.getRequestHeaders().getFirst("Remote-User"), "");
    return UTF_8.newDecoder().decode(ISO_8859_1.encode(header)).toString();
  }

  @Override
  public String description() {
    return "requires " + action;
  }

  /** Takes the path of the cache. */
  public static void main(String[] args) throws IOException {
    var server = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    var charts = server.createContext("/", Requires::chart);
    charts.getFilters().add(new Requires(Cache.open(Path.of(args[0])), "read"));
    server.start();
    System.out.println("http://127.0.0.1:" + server.getAddress().getPort());
  }

  private static void chart(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(200, 0);
      exchange.getResponseBody().write("the chart\n".getBytes(UTF_8));
    }
  }
}
