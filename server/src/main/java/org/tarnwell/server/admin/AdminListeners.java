package org.tarnwell.server.admin;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.BearerToken;
import org.tarnwell.server.http.Exchange;
import org.tarnwell.server.http.HttpListener;
import org.tarnwell.server.http.Router;
import org.tarnwell.server.http.ServerCertificate;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.storage.RocksStore;

/** Serves a process's admin routes, each listener behind its own bearer token. */
public final class AdminListeners {
  private static final int MIN_TOKEN_LENGTH = 16;

  /** Holds the JSON form of the largest capacity change. */
  private static final int MAX_BODY_BYTES = 4 * Limits.MAX_TRANSACTION_BYTES;

  /** directory holds a consistent copy of the store; the caller deletes it. */
  public record Checkpoint(String directory) {}

  private final CoreLoop loop;
  private final RocksStore store;
  private final Path dataDirectory;
  private final Router router = new Router();

  /** Binds the loopback listener, and publishes it as the directory's {@link AdminEndpoint}. */
  public AdminListeners(CoreLoop loop, RocksStore store, Path dataDirectory) throws IOException {
    this.loop = loop;
    this.store = store;
    this.dataDirectory = dataDirectory;
    router.addRoute("POST", "/admin/v1/checkpoints", this::handleCheckpoint);
    byte[] secret = new byte[32];
    new SecureRandom().nextBytes(secret);
    String token = HexFormat.of().formatHex(secret);
    int port = openListener("0", null, token);
    new AdminEndpoint("http://127.0.0.1:" + port, token).writeFile(dataDirectory);
  }

  public Router getRouter() {
    return router;
  }

  /** Also serves the routes on a configured address. */
  public void addListener(String address, @Nullable ServerCertificate tls, Path tokenFile)
      throws IOException {
    String token = Files.readString(tokenFile).strip();
    if (token.length() < MIN_TOKEN_LENGTH) {
      throw new IOException(
          "admin_token_file=%s must hold at least %d characters"
              .formatted(tokenFile, MIN_TOKEN_LENGTH));
    }
    openListener(address, tls, token);
  }

  private int openListener(String address, @Nullable ServerCertificate tls, String token)
      throws IOException {
    BearerToken expectedToken = new BearerToken(token, "the admin token");
    HttpListener.Settings settings =
        new HttpListener.Settings(
            address,
            tls,
            ResourceLimits.DEFAULTS,
            DescriptorBudget.ADMIN_CONNECTIONS,
            MAX_BODY_BYTES,
            false);
    return new HttpListener(
            loop,
            settings,
            exchange -> {
              expectedToken.requireToken(exchange);
              router.dispatchExchange(exchange);
            })
        .getPort();
  }

  private void handleCheckpoint(Exchange exchange) {
    Path directory =
        dataDirectory
            .resolve(AdminEndpoint.CHECKPOINT_PREFIX + UUID.randomUUID())
            .toAbsolutePath()
            .normalize();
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
}
