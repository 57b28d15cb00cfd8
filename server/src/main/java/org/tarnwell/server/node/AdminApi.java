package org.tarnwell.server.node;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Consumer;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.server.http.ApiException;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.storage.RocksStore;

/** The routes of the admin listener. Each requires the bearer token. */
final class AdminApi {
  private static final int MIN_TOKEN_LENGTH = 16;

  /** directory holds a consistent copy of the store; the caller deletes it. */
  record Checkpoint(String directory) {}

  private final byte[] expectedHeader;
  private final NodeEvents node;
  private final RocksStore store;
  private final Path dataDirectory;

  AdminApi(Path tokenFile, NodeEvents node, RocksStore store, Path dataDirectory)
      throws IOException {
    String token = Files.readString(tokenFile).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IOException(
          "admin_token_file="
              + tokenFile
              + " must hold at least "
              + MIN_TOKEN_LENGTH
              + " characters");
    }
    this.expectedHeader = ("Bearer " + token).getBytes(StandardCharsets.UTF_8);
    this.node = node;
    this.store = store;
    this.dataDirectory = dataDirectory;
  }

  void addRoutes(Router router) {
    router.addRoute(
        "GET",
        "/admin/v1/status",
        requireToken(exchange -> exchange.respondJson(200, node.getStatus())));
    router.addRoute("POST", "/admin/v1/ledgers/{ledger}/resign", requireToken(this::handleResign));
    router.addRoute("POST", "/admin/v1/checkpoints", requireToken(this::handleCheckpoint));
  }

  private void handleResign(Exchange exchange) {
    int ledger = WalletApi.parseLedger(exchange);
    if (!node.resignLedger(ledger)) {
      throw new ApiException(
          ProblemCode.NOT_OPERATOR, "this node does not operate ledger=" + ledger);
    }
    exchange.respondEmpty(202);
  }

  private void handleCheckpoint(Exchange exchange) {
    Path directory =
        dataDirectory.resolve("checkpoint-" + UUID.randomUUID()).toAbsolutePath().normalize();
    store.createCheckpoint(
        directory,
        failure -> {
          if (failure == null) {
            exchange.respondJson(200, new Checkpoint(directory.toString()));
          } else {
            exchange.respondProblem(
                Answer.Problem.createProblem(
                    ProblemCode.UNAVAILABLE,
                    "cannot create a checkpoint: " + failure.getMessage()));
          }
        });
  }

  private Consumer<Exchange> requireToken(Consumer<Exchange> handler) {
    return exchange -> {
      String header = Objects.requireNonNullElse(exchange.findHeader("authorization"), "");
      if (!MessageDigest.isEqual(header.getBytes(StandardCharsets.UTF_8), expectedHeader)) {
        exchange.setHeader("www-authenticate", "Bearer");
        throw new ApiException(
            ProblemCode.UNAUTHORIZED,
            "expected header Authorization: Bearer with the content of admin_token_file");
      }
      handler.accept(exchange);
    };
  }
}
