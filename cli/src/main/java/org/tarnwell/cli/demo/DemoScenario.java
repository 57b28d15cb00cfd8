package org.tarnwell.cli.demo;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.cli.wallet.ReceiptCommand;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.client.WalletView;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.StakeRecord;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Address;

/** The scenes of the demo. Each checks what it narrates, and throws if the network disagrees. */
final class DemoScenario {
  private static final Duration TIMEOUT = Duration.ofSeconds(75);
  private static final int PAYER_LEDGER = 0;
  private static final int PAYEE_LEDGER = 1;
  private static final long OPENING_AMOUNT = 100_000;
  private static final long FIRST_AMOUNT = 2_500;
  private static final long SECOND_AMOUNT = 700;

  private final LocalCluster cluster;
  private final Consumer<String> narrator;

  record Outcome(
      ReceiptCommand.Summary receipt, TakeoverSummary takeover, long offlineWalletBalance) {}

  record TakeoverSummary(int ledger, int previousOperator, int operator, int epoch, int outageMs) {}

  DemoScenario(LocalCluster cluster, Consumer<String> narrator) {
    this.cluster = cluster;
    this.narrator = narrator;
  }

  Outcome runScenes() throws IOException, InterruptedException {
    LocalCluster.waitUntilReady(cluster.listProcesses(), TIMEOUT);
    Path payeeKeyFile = cluster.getDirectory().resolve("payee.key");
    Receipt receipt;
    TakeoverSummary takeover;
    try (NetworkClient client = openClient()) {
      Wallet payer = client.getWallet(PAYER_LEDGER, KeyFiles.generateSeed());
      KeyFiles.createKeyFile(payeeKeyFile, PAYEE_LEDGER);
      Wallet payee = client.loadWallet(payeeKeyFile);
      requireCompleted(payer.openWallet());
      requireCompleted(payee.openWallet());
      requireCompleted(
          client
              .loadWallet(cluster.getNode(PAYER_LEDGER).getFiles().getKeyFile())
              .sendPayment(payer.getAddress(), OPENING_AMOUNT, ""));
      narrator.accept(
          "Opened a payer with %d on ledger %d, and a payee on ledger %d. The payee goes offline."
              .formatted(OPENING_AMOUNT, PAYER_LEDGER, PAYEE_LEDGER));

      long startNs = System.nanoTime();
      receipt =
          Objects.requireNonNull(
              requireCompleted(
                      payer.sendPayment(payee.getAddress(), FIRST_AMOUNT, "before the failure"))
                  .getReceipt());
      narrator.accept(
          "Paid across ledgers in %d ms.\n%s"
              .formatted(computeElapsedMs(startNs), ReceiptCommand.describeReceipt(receipt)));
      takeover = runTakeover(client, payer, payee.getAddress());
    }
    return new Outcome(
        ReceiptCommand.Summary.createSummary(receipt),
        takeover,
        recoverPayee(payeeKeyFile, receipt));
  }

  private TakeoverSummary runTakeover(NetworkClient client, Wallet payer, Address payee)
      throws IOException, InterruptedException {
    EpochRecord previous =
        ChainQueries.getCurrentEpoch(client.getChain().getRoute(PAYEE_LEDGER).join());
    long startNs = System.nanoTime();
    cluster.getNode(previous.operator()).killProcess();
    narrator.accept(
        "Killed operator %d, which ran the payee's ledger, with SIGKILL. Paying %d more."
            .formatted(previous.operator(), SECOND_AMOUNT));
    Receipt receipt =
        Objects.requireNonNull(
            requireCompleted(payer.sendPayment(payee, SECOND_AMOUNT, "after the failure"))
                .getReceipt());
    int outageMs = computeElapsedMs(startNs);
    narrator.accept(
        "The payment completed %d ms after the kill: a member took over the lead, without the chain.\n%s"
            .formatted(outageMs, ReceiptCommand.describeReceipt(receipt)));
    narrator.accept(
        "Payments go on. After %d blocks of silence the members vacate the ledger and hold a lottery."
            .formatted(
                Objects.requireNonNull(client.getChain().getSummary().join().parameters())
                    .silenceBlocks()));
    EpochRecord next =
        ChainQueries.waitForEpoch(
            client.getChain(),
            PAYEE_LEDGER,
            TIMEOUT,
            "another operator takes over",
            epoch -> epoch.operator() != previous.operator());
    StakeRecord stake =
        client.getChain().getAccount(previous.operatorKey()).join().stakes().getFirst();
    VerificationException.requireEqual(
        "the stake's status", StakeRecord.Status.SEIZED, stake.status());
    narrator.accept(
        "Operator %d's stake of %d is seized. Operator %d won the lottery and runs epoch %d, with members %s."
            .formatted(
                previous.operator(),
                stake.amount(),
                next.operator(),
                next.epoch(),
                next.listMembers()));
    return new TakeoverSummary(
        PAYEE_LEDGER, previous.operator(), next.operator(), next.epoch(), outageMs);
  }

  /** A new client knows nothing but the key file and network.json. */
  private long recoverPayee(Path keyFile, Receipt firstReceipt) throws IOException {
    try (NetworkClient client = openClient()) {
      WalletView view =
          client.loadWallet(keyFile).getHistory(0, Limits.MAX_HISTORY_PAGE_ENTRIES).join();
      VerificationException.requireEqual(
          "the payee's balance", FIRST_AMOUNT + SECOND_AMOUNT, view.getBalance());
      client.verifyReceipt(firstReceipt).join();
      TextTable history = new TextTable("  SEQUENCE", "TYPE", "AMOUNT", "BALANCE", "MEMO");
      for (Result.WalletEntry entry : view.entries()) {
        history.addRow(
            "  " + entry.sequence(),
            entry.type().name().toLowerCase(Locale.ROOT),
            entry.amount(),
            entry.balance(),
            entry.memo());
      }
      narrator.accept(
          "The offline payee returns with only its key file and network.json.\nVerified balance: %d. The first receipt still verifies.\n%s"
              .formatted(view.getBalance(), history));
      return view.getBalance();
    }
  }

  private NetworkClient openClient() throws IOException {
    return NetworkClient.openNetwork(
        cluster.getNetworkFile(), ClientOptions.DEFAULTS.withTimeout(TIMEOUT));
  }

  private static RequestResult requireCompleted(CompletableFuture<RequestResult> request) {
    RequestResult result = request.join();
    if (result.status() != RequestResult.Status.COMPLETED) {
      throw new CommandException(
          "a request did not complete: " + RequestReport.createReport(result));
    }
    return result;
  }

  private static int computeElapsedMs(long startNs) {
    return (int) TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs);
  }
}
