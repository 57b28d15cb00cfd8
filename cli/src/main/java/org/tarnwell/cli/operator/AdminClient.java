package org.tarnwell.cli.operator;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.server.NodeConfig;
import org.tarnwell.server.admin.AdminStatus;

/** Calls the administration API of the node that an operator's directory configures. */
final class AdminClient {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Duration START_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(250);

  private final OperatorDirectory operator;

  record Checkpoint(String directory) {}

  AdminClient(OperatorDirectory operator) {
    this.operator = operator;
  }

  /** Returns null if the node does not listen. */
  @Nullable NodeStatus findStatus() throws IOException, InterruptedException {
    String body = sendRequest("GET", "/admin/v1/status");
    if (body == null) {
      return null;
    }
    AdminStatus status = Json.readValue(AdminStatus.class, body);
    return new NodeStatus(status.operator(), status.chainHeight(), status.replicas());
  }

  /** Allows for a node that has just been started, and throws if none answers. */
  void waitForNode() throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + START_TIMEOUT.toNanos();
    NodeStatus status = findStatus();
    while (status == null && System.nanoTime() - deadlineNs < 0) {
      Thread.sleep(POLL_INTERVAL);
      status = findStatus();
    }
    requireAnswer(status);
  }

  void requestResignation(int ledger) throws IOException, InterruptedException {
    requireAnswer(sendRequest("POST", "/admin/v1/ledgers/" + ledger + "/resign"));
  }

  /** Returns a consistent copy of the store, which the caller deletes; null if the node is down. */
  @Nullable Path createCheckpoint() throws IOException, InterruptedException {
    String body = sendRequest("POST", "/admin/v1/checkpoints");
    return body == null ? null : Path.of(Json.readValue(Checkpoint.class, body).directory());
  }

  private <T> T requireAnswer(@Nullable T answer) {
    if (answer == null) {
      throw new CommandException(
          "no node listens on %s. Start it with: tarnwell node --config %s"
              .formatted(operator.config().adminListen(), operator.files().getConfigFile()));
    }
    return answer;
  }

  private @Nullable String sendRequest(String method, String path)
      throws IOException, InterruptedException {
    NodeConfig config = operator.config();
    if (config.adminListen() == null || config.adminTokenFile() == null) {
      throw new CommandException(
          "set admin_listen and admin_token_file in "
              + operator.files().getConfigFile()
              + ", and restart the node");
    }
    HttpClient.Builder builder =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY);
    if (config.apiTls() != null) {
      builder.sslContext(
          PinnedCertificate.createContext(operator.resolvePath(config.apiTls().certificateFile())));
    }
    String authority =
        config.adminListen().replaceFirst("^(0\\.0\\.0\\.0:)?(?=[0-9]+$)", "127.0.0.1:");
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create((config.apiTls() == null ? "http://" : "https://") + authority + path))
            .header(
                "Authorization",
                "Bearer " + Files.readString(operator.resolvePath(config.adminTokenFile())).strip())
            .method(method, HttpRequest.BodyPublishers.noBody())
            .timeout(TIMEOUT)
            .build();
    try (HttpClient client = builder.build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() / 100 != 2) {
        throw new CommandException(
            "%s answered status=%d: %s"
                .formatted(request.uri(), response.statusCode(), response.body().strip()));
      }
      return response.body();
    } catch (ConnectException down) {
      return null;
    }
  }
}
