package org.tarnwell.cli.gateway;

import java.time.Instant;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.gateway.Messages.GrantInfo;
import org.tarnwell.cli.gateway.Messages.History;
import org.tarnwell.cli.gateway.Messages.NewWallet;
import org.tarnwell.cli.gateway.Messages.WalletInfo;
import org.tarnwell.cli.gateway.Operation.Input;
import org.tarnwell.cli.wallet.HistoryRow;
import org.tarnwell.cli.wallet.PaidRequests;
import org.tarnwell.cli.wallet.StatementDocument;
import org.tarnwell.client.GrantsView;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.StatementRow;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletStatement;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.WalletKeys;
import org.tarnwell.server.http.ApiException;

/** Opens and reads the gateway's wallets. Thread-safe; its methods block. */
final class GatewayWallets {
  static final int DEFAULT_PAGE_LIMIT = 100;

  /** The concurrent requests of one {@link Wallet} share signatures and lookups. */
  private static final int MAX_CACHED_WALLETS = 4096;

  private final NetworkClient client;
  private final GatewayConfig config;
  private final GatewayKeys keys;
  private final WalletIndex index;
  private final PublicKey viewKey;
  private final SequencedMap<WalletId, Wallet> cache = new LinkedHashMap<>();

  GatewayWallets(NetworkClient client, GatewayConfig config, GatewayKeys keys, WalletIndex index) {
    this.index = index;
    this.client = client;
    this.config = config;
    this.keys = keys;
    viewKey = keys.deriveViewKey().getPublicKey();
  }

  Wallet getWallet(Input input) {
    return getWallet(input.parseParameter("wallet", WalletId::parseId));
  }

  private synchronized Wallet getWallet(WalletId id) {
    Wallet wallet = Objects.requireNonNullElseGet(cache.get(id), () -> deriveWallet(id));
    cache.putLast(id, wallet);
    if (cache.size() > MAX_CACHED_WALLETS) {
      cache.pollFirstEntry();
    }
    return wallet;
  }

  private Wallet deriveWallet(WalletId id) {
    if (!config.ledgers().contains(id.ledger())) {
      throw new IllegalArgumentException(
          "ledger=%d is not among the ledgers=%s of gateway.json"
              .formatted(id.ledger(), config.ledgers()));
    }
    Wallet wallet = client.getWallet(id.ledger(), keys.deriveSigningKey(id).seed().getArray());
    client.removeWallet(wallet.getAddress());
    return config.maxFee() == null ? wallet : wallet.withMaxFee(config.maxFee());
  }

  /** Takes only the missing steps, since a rejected repeat would use the ledger's quota. */
  WalletInfo createWallet(Input input) {
    NewWallet body = input.getBody(NewWallet.class);
    WalletId id = new WalletId(body.ledger(), body.name());
    Wallet wallet = getWallet(id);
    index.addWallet(wallet.getAddress());
    WalletKeys current =
        client.isWalletOpen(wallet.getAddress()).join()
            ? wallet.getBalance().join().state().getKeys()
            : null;
    if (current == null) {
      requireCompleted(wallet.openWallet(config.recoveryKey()).join());
    } else if (current.recoveryKey() == null) {
      requireCompleted(wallet.setRecoveryKey(config.recoveryKey()).join());
    }
    if (current == null || !current.viewKeys().contains(viewKey)) {
      addViewKey(wallet, current != null);
    }
    return readWallet(id);
  }

  /** The first addition has the id by which {@link EventFilter} recognizes the wallet. */
  private void addViewKey(Wallet wallet, boolean wasOpen) {
    UUID markerId = keys.deriveMarkerId(wallet.getAddress());
    RequestResult first = wallet.submitOnce(markerId, new Action.AddViewKey(viewKey)).join();
    // An earlier call's addition may have failed, or been revoked since.
    boolean needsAddition =
        wasOpen
            && first.outcome() != null
            && !wallet.getBalance().join().state().getKeys().viewKeys().contains(viewKey);
    requireCompleted(needsAddition ? wallet.addViewKey(viewKey).join() : first);
  }

  private static void requireCompleted(RequestResult result) {
    if (result.status() != RequestResult.Status.COMPLETED) {
      throw result.getReason() == null
          ? new ApiException(ProblemCode.TIMEOUT, "the wallet is not ready; repeat the request")
          : new ApiException(
              ProblemCode.INVALID_TRANSACTION,
              "the ledger refused the wallet with reason=" + result.getReason());
    }
  }

  WalletInfo readWallet(Input input) {
    return readWallet(input.parseParameter("wallet", WalletId::parseId));
  }

  private WalletInfo readWallet(WalletId id) {
    Wallet wallet = getWallet(id);
    GrantsView view = wallet.getGrants().readGrants().join();
    // Without the view key, a payment to the address would cause no event.
    if (!view.state().getKeys().viewKeys().contains(viewKey)) {
      throw new ApiException(
          ProblemCode.NOT_FOUND, "wallet=" + id + " is not ready; repeat its POST /v1/wallets");
    }
    return new WalletInfo(
        id.toString(),
        wallet.getAddress(),
        wallet.getSigner().getPublicKey(),
        view.getBalance(),
        view.getAvailable(),
        view.grants().stream().map(GrantInfo::createInfo).toList());
  }

  History readHistory(Input input) {
    Wallet wallet = getWallet(input);
    WalletView page = wallet.getHistory(parseAfter(input), parseLimit(input)).join();
    AtomicReference<@Nullable String> warning = new AtomicReference<>();
    List<HistoryRow> rows =
        new PaidRequests(client, wallet.getAddress().ledger(), warning::set)
            .createRows(page.entries());
    return new History(rows, page.hasMore(), warning.get());
  }

  StatementDocument readStatement(Input input) {
    Instant from = input.findParameter("from", Arguments::parseTime);
    Instant to = input.findParameter("to", Arguments::parseEndTime);
    long after = parseAfter(input);
    int limit = parseLimit(input);
    Wallet wallet = getWallet(input);
    WalletStatement statement = wallet.getStatement(from, to).join();
    long cursor = Math.max(after, statement.openingSequence());
    int rowCount = Math.clamp(statement.closingSequence() - cursor, 0, limit);
    List<StatementRow> rows = wallet.getStatementRows(cursor, rowCount).join();
    return StatementDocument.createDocument(wallet.getAddress(), from, to, statement, rows);
  }

  private static long parseAfter(Input input) {
    return input.parseParameter("after", text -> parseRange(text, 0, Long.MAX_VALUE), 0L);
  }

  static int parseLimit(Input input) {
    return input.parseParameter(
        "limit",
        text -> (int) parseRange(text, 1, Limits.MAX_HISTORY_PAGE_ENTRIES),
        DEFAULT_PAGE_LIMIT);
  }

  private static long parseRange(String text, long min, long max) {
    long value = Long.parseLong(text);
    if (value < min || value > max) {
      throw new IllegalArgumentException(value + " must be within " + min + ".." + max);
    }
    return value;
  }
}
