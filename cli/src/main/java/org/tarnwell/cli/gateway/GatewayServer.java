package org.tarnwell.cli.gateway;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.server.config.ResourceLimits;
import org.tarnwell.server.http.HttpListener;
import org.tarnwell.server.outbound.HttpUrl;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.server.runtime.DescriptorBudget;
import org.tarnwell.server.runtime.ProcessLifecycle;
import org.tarnwell.server.storage.DirectoryLock;

/** The process of a gateway. */
@SuppressWarnings("FutureReturnValueIgnored")
final class GatewayServer {
  /** Holds a split of 256 payments with escaped memos. */
  private static final int MAX_BODY_BYTES = 512 * 1024;

  /** A crash repeats the webhooks of this long, and a delivery waits for no disk. */
  private static final Duration CURSOR_INTERVAL = Duration.ofMillis(200);

  private GatewayServer() {}

  /** Serves until SIGTERM. onListening gets the URL. */
  static void runServer(GatewayDirectory directory, Duration timeout, Consumer<String> onListening)
      throws IOException {
    GatewayConfig config = directory.readConfig();
    GatewayKeys keys = directory.readKeys();
    ClientOptions options =
        ClientOptions.DEFAULTS
            .withTimeout(timeout)
            .withRouteDirectory(directory.getRouteDirectory());
    ProcessLifecycle.runProcess(
        runLoop -> {
          try (DirectoryLock _ = new DirectoryLock(directory.path());
              NetworkClient client = new NetworkClient(directory.readNetwork(), options);
              CoreLoop loop = new CoreLoop()) {
            Signer viewKey = keys.deriveViewKey().createSigner(client.getNetwork().networkId());
            client.setDefaultViewKey(viewKey);
            WalletIndex index = directory.openWalletIndex();
            EventFilter filter = new EventFilter(client, keys, index);
            List<WebhookSender> senders = createSenders(directory, config, filter);
            GatewayWallets wallets = new GatewayWallets(client, config, keys, index);
            List<Operation> operations =
                Operations.listOperations(
                    wallets,
                    new GatewayPayments(client, config, wallets),
                    new GatewayEvents(client, config, viewKey, filter, senders));
            GatewayApi api = new GatewayApi(loop, directory.readToken(), config.port(), operations);
            String address = "127.0.0.1:" + config.port();
            new HttpListener(loop, createSettings(address), api::handleExchange);
            for (WebhookSender sender : senders) {
              sender
                  .startSending(client, viewKey)
                  .whenComplete((_, failure) -> loop.reportFailure(failure));
            }
            Thread.ofVirtual().start(() -> storeCursorsPeriodically(senders, loop));
            onListening.accept("http://" + address);
            Throwable failure = runLoop.apply(loop);
            senders.forEach(WebhookSender::storeCursor);
            if (failure != null) {
              throw new CommandException(
                  "the gateway stopped: " + Errors.describeError(failure), failure);
            }
          }
        });
  }

  private static HttpListener.Settings createSettings(String address) {
    return new HttpListener.Settings(
        address,
        null,
        ResourceLimits.DEFAULTS,
        DescriptorBudget.API_CONNECTIONS,
        MAX_BODY_BYTES,
        false);
  }

  private static List<WebhookSender> createSenders(
      GatewayDirectory directory, GatewayConfig config, EventFilter filter) throws IOException {
    List<WebhookSender> senders = new ArrayList<>();
    if (config.webhookUrl() != null) {
      for (int ledger : config.ledgers()) {
        senders.add(
            new WebhookSender(HttpUrl.parseUrl(config.webhookUrl()), directory, filter, ledger));
      }
    }
    return senders;
  }

  private static void storeCursorsPeriodically(List<WebhookSender> senders, CoreLoop loop) {
    try {
      while (loop.isRunning()) {
        senders.forEach(WebhookSender::storeCursor);
        Thread.sleep(CURSOR_INTERVAL);
      }
    } catch (InterruptedException failure) {
      loop.reportFailure(failure);
    }
  }
}
