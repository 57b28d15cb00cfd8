package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.server.testing.Polling.waitUntil;

import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A client at 127.0.0.2 takes all that it can get, and one at 127.0.0.1 must still be served. */
class ClientIsolationTest {
  private final List<Socket> sockets = new ArrayList<>();
  private ServerFixture fixture;

  @BeforeEach
  void startNode(@TempDir Path directory) throws Exception {
    fixture = new ServerFixture(directory, 10_000);
    fixture.startNode();
  }

  @AfterEach
  void stopNode() throws Exception {
    for (Socket socket : sockets) {
      socket.close();
    }
    fixture.close();
  }

  private void sendFromOtherAddress(String text) throws IOException {
    Socket socket = new Socket("127.0.0.1", fixture.apiPort, InetAddress.getByName("127.0.0.2"), 0);
    sockets.add(socket);
    try {
      socket.getOutputStream().write(text.getBytes(StandardCharsets.UTF_8));
    } catch (IOException refused) {
      socket.close();
    }
  }

  private static String createPost(String body, int contentLength) {
    return "POST /v1/batch HTTP/1.0\r\ncontent-length: " + contentLength + "\r\n\r\n" + body;
  }

  private boolean hasRefusedRequest() {
    return ServerFixture.readMetrics(fixture.apiPort).contains("\"429\"");
  }

  @Test
  void unfinishedBodiesLeaveBufferSpaceForOthers() throws Exception {
    int bodyBytes = 1 << 20;
    for (int count = 0; count < 40; count++) {
      sendFromOtherAddress(createPost(" ".repeat(bodyBytes - 1), bodyBytes));
    }
    waitUntil("an unfinished body is refused", this::hasRefusedRequest);
    String body = "{\"calls\": []}" + " ".repeat(bodyBytes - 100);
    assertThat(ServerFixture.sendRaw(fixture.apiPort, createPost(body, body.length())))
        .startsWith("HTTP/1.1 200");
  }

  @Test
  void headsOfUnfinishedRequestsCountAgainstTheBuffer() throws Exception {
    String head =
        "POST /"
            + "p".repeat(4000)
            + " HTTP/1.1\r\ncontent-length: 1\r\n"
            + ("name: " + "v".repeat(120) + "\r\n").repeat(60)
            + "\r\n";
    for (int count = 0; count < 1400; count++) {
      sendFromOtherAddress(head);
    }
    waitUntil("a request is refused", this::hasRefusedRequest);
    assertThat(fixture.sendGet(fixture.apiPort, "/health").statusCode()).isEqualTo(200);
  }

  @Test
  void refusesMoreThan64HeadersOrTrailers() throws Exception {
    String head = "GET /health HTTP/1.0\r\n";
    assertThat(ServerFixture.sendRaw(fixture.apiPort, head + "a:b\r\n".repeat(64) + "\r\n"))
        .startsWith("HTTP/1.1 200");
    assertThat(ServerFixture.sendRaw(fixture.apiPort, head + "a:b\r\n".repeat(65) + "\r\n"))
        .startsWith("HTTP/1.1 413");
    String chunked = "POST /v1/batch HTTP/1.1\r\ntransfer-encoding: chunked\r\n\r\n0\r\n";
    assertThat(ServerFixture.sendRaw(fixture.apiPort, chunked + "a:b\r\n".repeat(65) + "\r\n"))
        .startsWith("HTTP/1.1 413");
  }
}
