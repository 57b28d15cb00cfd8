package org.tarnwell.server.node;

import java.io.IOException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.server.http.HttpListener;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.SecondaryLoop;
import org.tarnwell.server.runtime.SocketThreads;

/**
 * A node's public listener and its threads (journal/call-pipeline.md). The API loop parses
 * requests, admits calls and encodes answers. On a small machine it is the core loop.
 */
final class ApiServer implements AutoCloseable {
  private final Router router = new Router();
  private final @Nullable SecondaryLoop ownLoop;
  private final CoreLoop loop;
  private final SocketThreads socketThreads;
  private final HttpListener listener;

  /** Of threadCount threads the first is the API loop, and the others serve its sockets. */
  ApiServer(CoreLoop core, HttpListener.Settings settings, int threadCount) throws IOException {
    ownLoop = threadCount == 0 ? null : new SecondaryLoop(core, "api");
    loop = ownLoop == null ? core : ownLoop.getLoop();
    socketThreads = SocketThreads.createThreads(loop, Math.max(0, threadCount - 1), "api-socket-");
    try {
      listener =
          ownLoop == null
              ? openListener(settings)
              : ownLoop.callBeforeStart(() -> openListener(settings));
    } catch (IOException | RuntimeException exception) {
      close();
      throw exception;
    }
  }

  private HttpListener openListener(HttpListener.Settings settings) throws IOException {
    return new HttpListener(loop, socketThreads.group(), settings, router::dispatchExchange);
  }

  CoreLoop getLoop() {
    return loop;
  }

  /** Its handlers run on the API loop. Add them before the core loop runs. */
  Router getRouter() {
    return router;
  }

  /** Confined to the API loop. */
  HttpListener getListener() {
    return listener;
  }

  @Override
  public void close() {
    // A running loop would still write to the closing sockets.
    if (ownLoop != null) {
      ownLoop.close();
    }
    socketThreads.close();
  }
}
