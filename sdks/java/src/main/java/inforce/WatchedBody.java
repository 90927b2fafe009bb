package inforce;

import java.net.http.HttpRequest.BodyPublisher;
import java.nio.ByteBuffer;
import java.util.concurrent.Flow;

/** A request's body that runs {@code onTaken} when a connection takes it. */
record WatchedBody(BodyPublisher body, Runnable onTaken) implements BodyPublisher {
  @Override
  public long contentLength() {
    return body.contentLength();
  }

  @Override
  public void subscribe(Flow.Subscriber<? super ByteBuffer> subscriber) {
    onTaken.run();
    body.subscribe(subscriber);
  }
}
