package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.tarnwell.testing.ExpectedFailure.expectFailure;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Payment;
import org.tarnwell.client.RequestIds;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.verification.GrantChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.Reason;

/**
 * Grants, holds and splits through the command line, while the payer's ledger loses its operator.
 */
class GrantsIT {
  private static final int EXIT_USAGE = 2;
  private static final int EXIT_NOT_APPLIED = 3;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private TestCluster cluster;
  private Path payer;
  private Path shop;
  private String payerAddress;
  private String shopAddress;

  private static void assertRejected(CommandRun run, String expectedReason) {
    assertThat(run.exitCode()).as("%s", run).isEqualTo(EXIT_NOT_APPLIED);
    assertThat(run.getString("reason")).isEqualTo(expectedReason);
  }

  private long getAvailable() throws Exception {
    return Long.parseLong(
        cluster.runWallet("balance", payer).requireSuccess().getString("available"));
  }

  private CommandRun createHold(long amount, Object... options) throws Exception {
    return cluster.runWallet(
        "hold create",
        payer,
        Stream.concat(Stream.of("--to", shopAddress, "--amount", amount), Stream.of(options))
            .toArray());
  }

  @Test
  void limitsHoldThroughAFailoverAndATakeover() throws Exception {
    ClusterSpec spec = ClusterSpec.createSpec(5, 3).withBlockIntervalMs(1000).withSilenceBlocks(6);
    long fee = spec.ledgers().getFirst().fee();
    try (TestCluster started = TestCluster.startCluster(directory, spec);
        NetworkClient client = started.openClient()) {
      cluster = started;
      payer = directory.resolve("payer.key");
      shop = directory.resolve("shop.key");
      payerAddress = cluster.createFundedWallet(payer, 0, 10_000);
      shopAddress = cluster.createWallet(shop, 1);
      Path mandate = directory.resolve("subscription.key");
      Path hold = directory.resolve("hold.key");
      cluster
          .runWallet("grant create", payer, "--limit", 500, "--period", "30d", "--output", mandate)
          .requireSuccess();
      UUID holdId = UUID.randomUUID();
      for (int count = 0; count < 2; count++) {
        createHold(6000, "--id", holdId, "--output", hold).requireSuccess();
      }
      assertThat(getAvailable()).isEqualTo(4000 - 4 * fee);
      assertRejected(
          cluster.runWallet("pay", payer, "--to", shopAddress, "--amount", 4001),
          "insufficient_funds");
      UUID chargeId = UUID.randomUUID();
      assertThat(
              cluster
                  .runWallet("pay", mandate, "--to", shopAddress, "--amount", 300, "--id", chargeId)
                  .requireSuccess()
                  .toString())
          .contains("Its id is " + chargeId);
      checkRefusals(hold, holdId);
      checkReads(client, KeyFiles.readKeyFile(hold));
      checkProofs(client);

      Grantee capturer = client.getGrantee(KeyFiles.readKeyFile(hold));
      Address payee = Address.parseAddress(shopAddress);
      List<CompletableFuture<RequestResult>> captures = new ArrayList<>();
      for (int index = 0; index < 10; index++) {
        captures.add(capturer.captureHold(new UUID(0, index / 2), payee, 1400, "", false));
        if (index == 3) {
          captures.getFirst().join();
          cluster.processes.getNode(0).killProcess();
        }
      }
      assertThat(captures.stream().map(CompletableFuture::join).map(RequestResult::getReason))
          .containsExactlyInAnyOrder(
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              null,
              Reason.LIMIT_EXCEEDED,
              Reason.LIMIT_EXCEEDED);
      ChainQueries.waitForEpoch(
          client.getChain(), 0, TestCluster.TIMEOUT, "a takeover", epoch -> epoch.operator() != 0);

      assertRejected(
          cluster.runWallet("pay", mandate, "--to", shopAddress, "--amount", 201),
          "limit_exceeded");
      assertThat(
              cluster
                  .runWallet("grant list", mandate)
                  .requireSuccess()
                  .getString("grants", 0, "remaining"))
          .isEqualTo("200");
      cluster.runWallet("grant revoke", payer, mandate).requireSuccess();
      assertRejected(
          cluster.runWallet("pay", mandate, "--to", shopAddress, "--amount", 1), "no_grant");
      assertThat(
              cluster
                  .runWallet("hold list", payer)
                  .requireSuccess()
                  .getString("holds", 0, "remaining"))
          .isEqualTo("400");
      UUID captureId = UUID.randomUUID();
      for (int count = 0; count < 2; count++) {
        cluster
            .runWallet("hold capture", hold, "--amount", 100, "--final", "--id", captureId)
            .requireSuccess();
      }
      cluster.runWallet("status", hold, "--id", captureId).requireSuccess();
      assertRejected(cluster.runWallet("hold capture", hold, "--amount", 1), "no_grant");
      assertThat(getAvailable()).isEqualTo(4000 - 6 * fee);
      assertThat(cluster.getBalance(shop)).isEqualTo("6000");

      checkHoldsForOneKey();
      checkSplit();
      checkDocumentedScripts();
      checkRecoveryOfThePayee();
      checkFeeChange();
      cluster.requireCleanAudit();
    }
  }

  private void checkRefusals(Path hold, UUID holdId) throws Exception {
    Path unused = directory.resolve("unused.key");
    assertThat(createHold(1, "--output", unused, "--expires-in", "31d").exitCode())
        .isEqualTo(EXIT_USAGE);
    assertThat(createHold(1, "--output", unused, "--hash-lock", "ab").exitCode())
        .isEqualTo(EXIT_USAGE);
    createHold(1, "--output", unused, "--id", holdId).requireFailure("different content");
    createHold(6000, "--output", hold).requireFailure("already exists");
    UUID id = UUID.randomUUID();
    for (int count = 0; count < 2; count++) {
      assertRejected(createHold(4001, "--output", unused, "--id", id), "insufficient_funds");
    }
    assertThat(unused).doesNotExist();
    assertRejected(cluster.runWallet("grant revoke", payer, holdId), "not_permitted");
    long scope =
        GrantIds.computeScope(
            Address.parseAddress(payerAddress).key(),
            KeyFiles.readKeyFile(hold).getPublicKey(),
            holdId);
    CommandRun scoped =
        cluster.runWallet(
            "pay", payer, "--to", shopAddress, "--amount", 1, "--id", new UUID(scope, 1));
    assertThat(scoped.exitCode()).as("%s", scoped).isEqualTo(EXIT_USAGE);
    cluster.runWallet("balance", hold).requireFailure("is a grant key");
  }

  /** The key of a hold reads that hold and its own outcomes, and a stranger reads nothing. */
  private void checkReads(NetworkClient client, KeyFile hold) {
    Address address = Address.parseAddress(payerAddress);
    Signer signer = hold.createSigner(client.getNetwork().networkId());
    long height = client.getHead(0).join().header().chainHeight();
    Credential credential =
        Credential.Reader.createCredential(signer, 0, 0, height).withGrantId(hold.grantId());
    UUID ownId = client.getGrantee(hold).deriveId(UUID.randomUUID());
    for (Call call :
        List.of(
            new Call.Read(address.key(), null, 0, 10, true),
            new Call.GetOutcome(address.key(), hold.grantId()),
            new Call.GetAbsence(address.key(), List.of(ownId, hold.grantId())))) {
      Answer answer =
          client
              .callNode(
                  cluster.processes.getNode(0).getUrl(), new LedgerCall(0, false, call, credential))
              .join();
      assertThat(((Answer.Problem) answer).code())
          .as("%s", call)
          .isEqualTo(ProblemCode.UNAUTHORIZED);
    }
    assertThat(client.getGrantee(hold).readGrant().join()).isPresent();
    Signer stranger = KeyFile.generateKey(0).createSigner(client.getNetwork().networkId());
    assertThat(client.getGrantee(address, hold.grantId(), stranger).readGrant().join()).isEmpty();
  }

  /** A node can neither hide a hold, nor pass another wallet's empty list off as this wallet's. */
  private void checkProofs(NetworkClient client) throws Exception {
    Call.Read read = new Call.Read(client.loadWallet(payer).getAddress().key(), null, 0, 0, true);
    Answer.GrantsPage all = client.callLedger(0, read, Answer.GrantsPage.class::cast).join();
    EpochRecord epoch = ChainQueries.getCurrentEpoch(client.getRoute(0).join());
    ProofVerifier proofs =
        new ProofVerifier(
            (_, _) -> epoch, new Verifier(Ed25519.SCHEME, client.getNetwork().networkId()));
    GrantChecks.verifyGrants(proofs, 0, read, all);
    MerklePath path = all.grantsPath();
    // The pair of leaves beside the payer's belongs to a wallet without grants.
    List<Hash> siblings = new ArrayList<>(path.siblings());
    siblings.set(
        1,
        Hashing.combineHashes(
            GrantTree.createWalletTree(all.grants()).getRoot(), siblings.getFirst()));
    siblings.set(0, Hash.ZERO);
    MerklePath neighborPath = new MerklePath(path.index() ^ 2, siblings);
    assertThat(neighborPath.computeRoot(Hash.ZERO))
        .isEqualTo(all.page().header().getHeader().stateRoot());
    for (Answer.GrantsPage forged :
        List.of(
            new Answer.GrantsPage(all.page(), all.grants().subList(0, 1), path),
            new Answer.GrantsPage(all.page(), List.of(), neighborPath))) {
      assertThatThrownBy(() -> GrantChecks.verifyGrants(proofs, 0, read, forged))
          .isInstanceOf(VerificationException.class);
    }
  }

  private void checkHoldsForOneKey() throws Exception {
    long available = getAvailable();
    String shopKey = cluster.runWallet("keys", shop).requireSuccess().getString("signing_key");
    byte[] preimage = KeyFiles.generateSeed();
    String first = createHold(10, "--public-key", shopKey).requireSuccess().getString("id");
    String second =
        createHold(20, "--public-key", shopKey, "--hash-lock", Hashing.hashBytes(preimage))
            .requireSuccess()
            .getString("id");
    Path network = cluster.processes.getNetworkFile();
    CommandRun table =
        CommandRun.runMain("wallet", "hold", "list", "--network", network, "--key", payer);
    assertThat(table.requireSuccess().toString()).contains(Hashing.hashBytes(preimage).toString());
    cluster
        .runWallet("hold release", shop, "--payer", payerAddress, "--hold", first)
        .requireSuccess();
    assertRejected(
        cluster.runWallet(
            "hold capture", shop, "--payer", payerAddress, "--hold", second, "--amount", 20),
        "not_permitted");
    CommandRun capture =
        cluster.runWallet(
            "hold capture",
            shop,
            "--payer",
            payerAddress,
            "--hold",
            second,
            "--amount",
            20,
            "--preimage",
            HexFormat.of().formatHex(preimage));
    long expectedAmount =
        available - 20 - Long.parseLong(capture.requireSuccess().getString("fee"));
    // The hold reserves its unused fees until the shop's ledger has acknowledged the capture.
    TestCluster.waitUntil(
        () -> cluster.runWallet("balance", payer).requireSuccess(),
        run -> Long.parseLong(run.getString("available")) == expectedAmount);
  }

  private void checkRecoveryOfThePayee() throws Exception {
    Path oldKey = directory.resolve("platform.key");
    Path newKey = directory.resolve("platform-2.key");
    String address = cluster.createWallet(oldKey, 1);
    String publicKey = cluster.runWallet("keys", oldKey).requireSuccess().getString("signing_key");
    String holdId =
        cluster
            .runWallet(
                "hold create", payer, "--to", address, "--amount", 50, "--public-key", publicKey)
            .requireSuccess()
            .getString("id");
    UUID firstId = UUID.randomUUID();
    UUID finalId = UUID.randomUUID();
    captureHold(oldKey, holdId, firstId, false).requireSuccess();
    CommandRun repeatAsFinal = captureHold(oldKey, holdId, firstId, true);
    assertThat(repeatAsFinal.exitCode()).isNotZero();
    assertThat(repeatAsFinal.toString()).contains("the hold is still open");
    UUID rejectedId = UUID.randomUUID();
    List<Object> rejectedOptions =
        List.of("--payer", payerAddress, "--hold", holdId, "--id", rejectedId);
    cluster
        .runWallet(
            "hold capture",
            oldKey,
            Stream.concat(rejectedOptions.stream(), Stream.of("--amount", 99)).toArray())
        .requireFailure("limit_exceeded");

    cluster
        .runWallet("recover", directory.resolve("platform.key.recovery"), "--output", newKey)
        .requireSuccess();

    assertThat(captureHold(oldKey, holdId, UUID.randomUUID(), false).exitCode()).isNotZero();
    captureHold(newKey, holdId, firstId, false).requireSuccess();
    for (int count = 0; count < 2; count++) {
      captureHold(newKey, holdId, finalId, true).requireSuccess();
    }
    cluster
        .runWallet("status", newKey, "--payer", payerAddress, "--hold", holdId, "--id", firstId)
        .requireSuccess();
    cluster.runWallet("status", newKey, rejectedOptions.toArray()).requireFailure("limit_exceeded");
    assertThat(cluster.getBalance(newKey)).isEqualTo("20");

    Path unannouncedKey = directory.resolve("platform-3.key");
    replaceKeyWithoutNotice(newKey, unannouncedKey);
    captureHold(unannouncedKey, holdId, firstId, false).requireSuccess();

    KeyFile key = replaceKeyWithoutNotice(unannouncedKey, directory.resolve("platform-4.key"));
    try (NetworkClient client = cluster.openClient()) {
      Grantee grantee =
          client.getGrantee(
              Address.parseAddress(payerAddress),
              UUID.fromString(holdId),
              key.createSigner(client.getNetwork().networkId()));
      RequestResult repeat =
          grantee.sendPayment(firstId, Address.parseAddress(address), 10, "").join();
      assertThat(repeat.status()).isEqualTo(RequestResult.Status.COMPLETED);
    }
    checkBareSignerWithAnotherPayee(directory.resolve("platform-4.key"));
  }

  private void checkBareSignerWithAnotherPayee(Path oldKey) throws Exception {
    Address payee = Address.parseAddress(cluster.createWallet(directory.resolve("vendor.key"), 1));
    UUID holdId = RequestIds.createId();
    UUID chargeId = UUID.randomUUID();
    Address holder = Address.parseAddress(payerAddress);
    try (NetworkClient client = cluster.openClient()) {
      Signer signer = client.loadWallet(oldKey).getSigner();
      GrantTerms terms =
          GrantTerms.createHold(signer.getPublicKey(), payee, 20, Duration.ofHours(1));
      client.loadWallet(payer).getGrants().createGrant(holdId, terms).join();
      assertThat(
              client
                  .getGrantee(holder, holdId, signer)
                  .sendPayment(chargeId, payee, 10, "")
                  .join()
                  .status())
          .isEqualTo(RequestResult.Status.COMPLETED);
      Signer stranger =
          KeyFile.generateKey(payee, KeyFile.Role.SIGNING).createSigner(signer.getNetworkId());
      assertThat(
              client
                  .getGrantee(holder, holdId, stranger)
                  .sendPayment(chargeId, payee, 10, "")
                  .join()
                  .status())
          .isEqualTo(RequestResult.Status.REJECTED);
    }
    KeyFile key = replaceKeyWithoutNotice(oldKey, directory.resolve("platform-5.key"));
    try (NetworkClient client = cluster.openClient()) {
      Signer signer = key.createSigner(client.getNetwork().networkId());
      RequestResult repeat =
          client.getGrantee(holder, holdId, signer).sendPayment(chargeId, payee, 10, "").join();
      expectFailure(
          "bare-signer-charge-rejected",
          () -> assertThat(repeat.status()).isNotEqualTo(RequestResult.Status.REJECTED));
    }
  }

  /** A plain request announces nothing. */
  private KeyFile replaceKeyWithoutNotice(Path oldKey, Path newKey) throws Exception {
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(oldKey);
      KeyFile key = KeyFile.generateKey(wallet.getAddress(), KeyFile.Role.SIGNING);
      KeyFiles.writeKeyFile(newKey, key, null);
      wallet.submitAction(UUID.randomUUID(), new Action.SetSigningKey(key.getPublicKey())).join();
      return key;
    }
  }

  private CommandRun captureHold(Path key, String holdId, UUID id, boolean isFinal)
      throws Exception {
    Stream<Object> options =
        Stream.of("--payer", payerAddress, "--hold", holdId, "--amount", 10, "--id", id);
    return cluster.runWallet(
        "hold capture",
        key,
        Stream.concat(options, Stream.ofNullable(isFinal ? "--final" : null)).toArray());
  }

  private void checkDocumentedScripts() throws Exception {
    Files.createSymbolicLink(directory.resolve("net"), cluster.processes.getDirectory());
    Files.createSymbolicLink(directory.resolve("alice.key"), payer);
    for (String heading : List.of("Grants", "Holds")) {
      CommandRun.runDocumentedScript(
              "docs/grants.md", heading, directory, Map.of("BOB", shopAddress))
          .requireSuccess();
    }
  }

  private void checkFeeChange() throws Exception {
    for (long fee : List.of(0L, 7L)) {
      Path operator = cluster.processes.getNode(1).getFiles().directory();
      cluster
          .runJoined(List.of("operator", "set-fee", "--dir", operator, "--ledger", 1, "--fee", fee))
          .requireSuccess();
    }
    CommandRun ledgers =
        cluster.runJoined(
            List.of("ledgers", "list", "--json", "--network", cluster.processes.getNetworkFile()));
    assertThat(ledgers.requireSuccess().getString("ledgers", 1, "next_fee", "fee")).isEqualTo("7");
    TestCluster.waitUntil(
        () -> cluster.runWallet("pay", shop, "--to", payerAddress, "--amount", 1).requireSuccess(),
        run -> run.getString("fee").equals("0"));
  }

  private void checkSplit() throws Exception {
    Path courier = directory.resolve("courier.key");
    Path seller = directory.resolve("seller.key");
    String courierAddress = KeyFiles.createKeyFile(courier, 1).getAddress().toString();
    String sellerAddress = cluster.createWallet(seller, 2);
    Path rows =
        Files.writeString(
            directory.resolve("order.csv"),
            "address,amount\n%s,900\n%s,100\n".formatted(sellerAddress, courierAddress));
    CommandRun refused = cluster.runWallet("pay-batch", shop, rows, "--atomic", "--id", "order-1");
    assertThat(refused.exitCode()).as("%s", refused).isEqualTo(EXIT_NOT_APPLIED);
    assertThat(cluster.getBalance(shop)).isEqualTo("6020");

    cluster.runWallet("open", courier).requireSuccess();
    cluster.runWallet("pay-batch", shop, rows, "--atomic", "--id", "order-1").requireSuccess();
    assertThat(
            cluster
                .runWallet("pay-batch", shop, rows, "--id", "order-1")
                .requireSuccess()
                .getValue("paid_earlier"))
        .isEqualTo(2);
    try (NetworkClient client = cluster.openClient()) {
      Wallet wallet = client.loadWallet(shop);
      UUID id = UUID.randomUUID();
      List<Payment> split =
          List.of(
              new Payment(Address.parseAddress(sellerAddress), 900, ""),
              new Payment(Address.parseAddress(courierAddress), 100, ""));
      for (int count = 0; count < 2; count++) {
        assertThat(wallet.sendSplit(id, split).join())
            .hasSize(2)
            .allMatch(row -> row.getReceipt() != null);
      }
    }
    assertThat(List.of(cluster.getBalance(seller), cluster.getBalance(courier)))
        .containsExactly("1800", "200");
  }
}
