package org.tarnwell.cli.common;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.CapacityStatus;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.admin.AdminEndpoint;
import org.tarnwell.server.admin.AdminListeners;
import org.tarnwell.server.admin.AdminStatus;
import org.tarnwell.server.chain.BaseResult;
import org.tarnwell.server.chain.BlockedLedgers;
import org.tarnwell.server.chain.DeclarationResult;

/** Calls the administration API of the node or chain that runs in a data directory. */
public final class AdminClient {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private final AdminEndpoint endpoint;

  private AdminClient(AdminEndpoint endpoint) {
    this.endpoint = endpoint;
  }

  /** Returns null if no process runs in dataDirectory; then no port is contacted. */
  public static @Nullable AdminClient findClient(Path dataDirectory) throws IOException {
    AdminEndpoint endpoint = AdminEndpoint.findEndpoint(dataDirectory);
    return endpoint == null ? null : new AdminClient(endpoint);
  }

  public AdminStatus getStatus() throws IOException, InterruptedException {
    return Json.readValue(AdminStatus.class, sendRequest("GET", "/admin/v1/status"));
  }

  public void requestResignation(int ledger) throws IOException, InterruptedException {
    sendRequest("POST", "/admin/v1/ledgers/" + ledger + "/resign");
  }

  /** Ends a starting chain's wait for operators and, with includesClocks, for matching clocks. */
  public void skipWait(List<Integer> operators, boolean includesClocks)
      throws IOException, InterruptedException {
    String ids = joinIds(operators);
    sendRequest(
        "POST",
        "/admin/v1/skip-wait?clocks="
            + includesClocks
            + (ids.isEmpty() ? "" : "&operators=" + ids));
  }

  public BlockedLedgers getBlockedLedgers() throws IOException, InterruptedException {
    return Json.readValue(BlockedLedgers.class, sendRequest("GET", "/admin/v1/blocked-ledgers"));
  }

  /** Returns once a block has applied the declaration, or the chain has refused its risks. */
  public DeclarationResult declareLost(
      List<Integer> operators,
      @Nullable Integer ledger,
      boolean isWithheld,
      boolean isForced,
      List<Integer> excludedNodes,
      List<Hash> keptUpdates)
      throws IOException, InterruptedException {
    String path =
        "/admin/v1/declare-lost?operators=%s&withheld=%b&force=%b%s%s%s"
            .formatted(
                joinIds(operators),
                isWithheld,
                isForced,
                ledger == null ? "" : "&ledger=" + ledger,
                excludedNodes.isEmpty() ? "" : "&without=" + joinIds(excludedNodes),
                keptUpdates.isEmpty()
                    ? ""
                    : keptUpdates.stream()
                        .map(Hash::toString)
                        .collect(Collectors.joining(",", "&keep=", "")));
    return Json.readValue(DeclarationResult.class, sendRequest("POST", path));
  }

  /** Returns once a block has applied the declaration. Without isForced it changes nothing. */
  public BaseResult declareBase(int ledger, List<Integer> ignoredHolders, boolean isForced)
      throws IOException, InterruptedException {
    String path =
        "/admin/v1/declare-base?ledger=%d&force=%b%s"
            .formatted(
                ledger,
                isForced,
                ignoredHolders.isEmpty() ? "" : "&without=" + joinIds(ignoredHolders));
    return Json.readValue(BaseResult.class, sendRequest("POST", path));
  }

  /** Returns once a block has applied the approval. */
  public void approveRepair(int ledger, VoidHead voidHead)
      throws IOException, InterruptedException {
    sendRequest(
        "POST",
        "/admin/v1/approve-repair?ledger=%d&peer=%d&head=%s"
            .formatted(ledger, voidHead.peer(), voidHead.head()));
  }

  public CapacityStatus getCapacity() throws IOException, InterruptedException {
    return Json.readValue(CapacityStatus.class, sendRequest("GET", "/admin/v1/capacity"));
  }

  /** Returns the status after the block that has applied settings. */
  public CapacityStatus setCapacity(CapacitySettings settings)
      throws IOException, InterruptedException {
    HttpRequest.BodyPublisher body =
        HttpRequest.BodyPublishers.ofByteArray(Json.writeValue(settings));
    return Json.readValue(
        CapacityStatus.class, sendRequest("POST", "/admin/v1/set-capacity", body));
  }

  private static String joinIds(List<Integer> operators) {
    return operators.stream().map(String::valueOf).collect(Collectors.joining(","));
  }

  /** Returns a consistent copy of the store inside dataDirectory. The caller deletes it. */
  public Path createCheckpoint(Path dataDirectory) throws IOException, InterruptedException {
    String body = sendRequest("POST", "/admin/v1/checkpoints");
    return AdminEndpoint.resolveCheckpoint(
        dataDirectory, Json.readValue(AdminListeners.Checkpoint.class, body).directory());
  }

  private String sendRequest(String method, String path) throws IOException, InterruptedException {
    return sendRequest(method, path, HttpRequest.BodyPublishers.noBody());
  }

  private String sendRequest(String method, String path, HttpRequest.BodyPublisher body)
      throws IOException, InterruptedException {
    HttpRequest request =
        HttpRequest.newBuilder(URI.create(endpoint.url() + path))
            .header("Authorization", "Bearer " + endpoint.token())
            .method(method, body)
            .timeout(TIMEOUT)
            .build();
    try (HttpClient client =
        HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build()) {
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      if (response.statusCode() / 100 != 2) {
        throw new CommandException(
            "%s answered status=%d: %s"
                .formatted(request.uri(), response.statusCode(), response.body().strip()));
      }
      return response.body();
    } catch (ConnectException stopping) {
      throw new CommandException(
          "the process is starting or stopping. Repeat the command.", stopping);
    }
  }
}
