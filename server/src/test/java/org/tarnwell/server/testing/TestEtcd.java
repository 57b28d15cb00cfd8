package org.tarnwell.server.testing;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.config.EtcdConfig;

/** Real etcd processes on loopback, with etcd's default limits and without TLS. */
public final class TestEtcd implements AutoCloseable {
  private final Path directory;
  private final List<String> clientUrls = new ArrayList<>();
  private final List<String> peerUrls = new ArrayList<>();
  private final Process[] members;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  public TestEtcd(Path directory, int memberCount) throws IOException {
    this.directory = Files.createDirectories(directory);
    this.members = new Process[memberCount];
    for (int index = 0; index < memberCount; index++) {
      clientUrls.add("http://127.0.0.1:" + Polling.findFreePort());
      peerUrls.add("http://127.0.0.1:" + Polling.findFreePort());
    }
    try {
      for (int index = 0; index < memberCount; index++) {
        startMember(index);
      }
      waitForLeader();
    } catch (IOException | AssertionError failure) {
      close();
      throw failure;
    }
  }

  public EtcdConfig getConfig() {
    return new EtcdConfig(clientUrls, null, null);
  }

  public void startMember(int index) throws IOException {
    String cluster =
        IntStream.range(0, members.length)
            .mapToObj(member -> "member-" + member + "=" + peerUrls.get(member))
            .collect(Collectors.joining(","));
    members[index] =
        new ProcessBuilder(
                "etcd",
                "--name=member-" + index,
                "--data-dir=" + directory.resolve("member-" + index),
                "--listen-client-urls=" + clientUrls.get(index),
                "--advertise-client-urls=" + clientUrls.get(index),
                "--listen-peer-urls=" + peerUrls.get(index),
                "--initial-advertise-peer-urls=" + peerUrls.get(index),
                "--initial-cluster=" + cluster)
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve(index + ".log").toFile()))
            .start();
  }

  public void killMember(int index) {
    members[index].destroyForcibly().onExit().join();
  }

  /** Returns the index of the member that leads. */
  public int waitForLeader() {
    List<Integer> leaders = new ArrayList<>();
    Polling.waitUntil(
        "etcd has a leader",
        () -> {
          IntStream.range(0, members.length).filter(this::isLeader).forEach(leaders::add);
          return !leaders.isEmpty();
        });
    return leaders.getFirst();
  }

  private boolean isLeader(int index) {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(clientUrls.get(index) + "/v3/maintenance/status"))
            .timeout(Duration.ofSeconds(1))
            .POST(HttpRequest.BodyPublishers.ofString("{}"))
            .build();
    try {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      return response.statusCode() == 200
          && Json.readValue(Object.class, response.body()) instanceof Map<?, ?> status
          && status.get("header") instanceof Map<?, ?> header
          && header.get("member_id").equals(status.get("leader"));
    } catch (IOException _) {
      return false;
    } catch (InterruptedException exception) {
      throw new AssertionError(exception);
    }
  }

  @Override
  public void close() {
    client.shutdownNow();
    for (int index = 0; index < members.length; index++) {
      if (members[index] != null) {
        killMember(index);
      }
    }
  }
}
