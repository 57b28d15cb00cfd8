package org.tarnwell.server;

import static org.tarnwell.server.testing.Polling.waitUntil;

import com.sun.net.httpserver.HttpServer;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.testing.LoopThread;

class SlowBlockPageTest {
  @Test
  void nodeReadsAPageThatTakesLongerThanTheFirstTimeout(@TempDir Path directory) throws Exception {
    try (ServerFixture fixture = new ServerFixture(directory, 5)) {
      LoopThread chain = fixture.startChain();
      byte[] json = fixture.sendGet(fixture.chainPort, "/v1/blocks?wait=true").body();
      byte[] page = Encoding.encodeValue(BlockPage.class, Json.readValue(BlockPage.class, json));
      fixture.stopServer(chain);
      HttpServer slowChain =
          HttpServer.create(new InetSocketAddress("127.0.0.1", fixture.chainPort), 0);
      ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
      slowChain.setExecutor(executor);
      slowChain.createContext(
          "/v1/blocks",
          exchange -> {
            exchange.sendResponseHeaders(200, page.length);
            LockSupport.parkNanos(Duration.ofMillis(10_500).toNanos());
            exchange.getResponseBody().write(page);
            exchange.close();
          });
      slowChain.start();
      try {
        fixture.startNode();
        waitUntil("the node has a block", () -> !fixture.node.blocks.isEmpty());
      } finally {
        slowChain.stop(0);
        executor.shutdownNow();
      }
    }
  }
}
