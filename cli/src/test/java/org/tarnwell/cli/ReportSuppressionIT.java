package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.cli.cluster.LocalCluster;
import org.tarnwell.cli.cluster.ManagedProcess;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Receipt;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.server.peer.PeerTransport;
import org.tarnwell.server.runtime.CoreLoop;
import org.tarnwell.settlement.Lottery;

/**
 * The test replaces the operator and members 1 and 2 of its own cluster. It commits a payment,
 * hides the certificate, and keeps sending invalid updates while members 4 and 5 check its
 * signatures.
 */
class ReportSuppressionIT {
  private static final int REQUEST_COUNT = 4000;
  private static final int PROPOSAL_PERIOD_MS = 50;
  private static final List<Integer> MEMBERS = List.of(1, 2, 3, 4, 5);
  private static final List<Integer> HONEST_MEMBERS = List.of(3, 4, 5);

  /** A restarted member echoes, and so prevotes, only after this many updates. */
  private static final int UNECHOED_UPDATE_COUNT = 12;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  private final BlockingQueue<PeerMessage.Updates> responses = new LinkedBlockingQueue<>();
  private final Map<Integer, SignedAttestation> prevotes = new ConcurrentHashMap<>();
  private final Map<Integer, SignedAttestation> cosignatures = new ConcurrentHashMap<>();
  private final Map<Integer, SignedReport> reports = new ConcurrentHashMap<>();
  private final Set<Integer> readyMembers = ConcurrentHashMap.newKeySet();
  private volatile CoreLoop loop;
  private volatile PeerTransport transport;

  @Test
  void invalidProposalsSuppressNoReportAndTheReceiptStaysValid() throws Exception {
    // Two processors give a node one verifier thread, so its signature checks are asynchronous.
    try (TestCluster cluster =
            TestCluster.startCluster(
                directory,
                ClusterSpec.createSpec(7, 5).withBlockIntervalMs(4000),
                "-XX:ActiveProcessorCount=2");
        NetworkClient client = cluster.openClient();
        ScheduledExecutorService executor = Executors.newScheduledThreadPool(2)) {
      List<Signer> signers = new ArrayList<>();
      for (ManagedProcess node : cluster.processes.getNodes().subList(0, 3)) {
        signers.add(
            KeyFiles.readKeyFile(node.getFiles().getKeyFile())
                .createSigner(client.getNetwork().networkId()));
      }
      Signer operator = signers.getFirst();
      List<Entry> entries = signPayments(cluster, client);
      ChainFact.Route route = client.getChain().getRoute(0).join();
      restartMembersWithoutOperator(cluster.processes);
      Verifier verifier = new Verifier(Ed25519.SCHEME, client.getNetwork().networkId());
      Future<?> connection = executor.submit(() -> runTransport(operator, verifier, route));
      waitUntil("the transport", () -> transport != null || connection.isDone());
      try {
        waitUntil(
            "ready members",
            () -> {
              MEMBERS.forEach(member -> sendMessage(member, new PeerMessage.Beacon(0, 1, 0)));
              return readyMembers.containsAll(MEMBERS);
            });
        Execution payment = proposePayments(operator, entries, createChainReader(client, route));
        cluster.processes.getNode(1).killProcess();
        cluster.processes.getNode(2).killProcess();
        Receipt receipt = createReceipt(payment, signers);
        UpdateBody emptyBody =
            new UpdateBody(List.of(), List.of(), Hash.ZERO, 0, payment.body().blockHash(), null);
        AtomicInteger proposalCount = new AtomicInteger();
        Future<?> proposals =
            executor.scheduleAtFixedRate(
                () ->
                    sendProposal(
                        operator,
                        createInvalidHeader(
                            payment.header(), emptyBody, proposalCount.incrementAndGet()),
                        emptyBody,
                        List.of(4, 5)),
                0,
                PROPOSAL_PERIOD_MS,
                TimeUnit.MILLISECONDS);
        client.verifyReceipt(receipt).join();

        waitUntil("the report of member 3", () -> reports.containsKey(3));
        // The honest members may have frozen the ledger already, so the result is ignored.
        client
            .getChain()
            .submitTransaction(
                new Transaction.Freeze(
                    List.of(signReport(signers, 1), signReport(signers, 2), reports.get(3))))
            .handle((_, _) -> null)
            .join();
        waitUntil("a closed window", () -> findOutcome(client) != null);
        assertThat(proposals).isNotDone();
        assertThat(reports.keySet()).containsAll(HONEST_MEMBERS);
        assertThat(findOutcome(client).base()).isEqualTo(payment.id());
        waitUntil(
            "a new epoch", () -> client.getChain().getRoute(0).join().ledger().currentEpoch() > 1);
        client.verifyReceipt(receipt).join();
      } finally {
        executor.shutdown();
        loop.postEvent(loop::stopLoop);
      }
      connection.get();
    }
  }

  private static List<Entry> signPayments(TestCluster cluster, NetworkClient client)
      throws IOException {
    Address merchant = cluster.openWallet(client, 0, 0).getAddress();
    Wallet payer = cluster.openWallet(client, 0, 2000L * REQUEST_COUNT);
    long expiryHeight = client.getChain().getRoute(0).join().chainHeight() + 30;
    Action action = new Action.Transfer(merchant, 1000, 10, "");
    List<Entry> entries = new ArrayList<>();
    while (entries.size() < REQUEST_COUNT) {
      entries.add(new Entry.Submission(payer.signRequest(UUID.randomUUID(), expiryHeight, action)));
    }
    return entries;
  }

  /** A member that has just started waits many failover timeouts for its first leader. */
  private static void restartMembersWithoutOperator(LocalCluster processes) throws Exception {
    List<ManagedProcess> members = processes.getNodes().subList(1, 6);
    for (ManagedProcess member : members) {
      member.killProcess();
    }
    processes.getNode(0).killProcess();
    for (ManagedProcess member : members) {
      Path file = member.getFiles().getConfigFile();
      Files.writeString(
          file, Files.readString(file).replaceFirst("[{]", "{\"failover_timeout_ms\": 10000,"));
      member.startProcess();
    }
  }

  /** Returns once the honest members have prevoted for one update with entries. */
  private Execution proposePayments(Signer operator, List<Entry> entries, ChainReader chain)
      throws InterruptedException {
    Ledger ledger = fetchLedger(chain);
    for (int count = 0; count < UNECHOED_UPDATE_COUNT; count++) {
      commitEmptyUpdate(operator, ledger, chain);
    }
    Execution payment = proposeUpdate(operator, ledger, entries, chain);
    waitUntil("prevotes", () -> haveHonestMembersSigned(prevotes, payment));
    return payment;
  }

  private void commitEmptyUpdate(Signer operator, Ledger ledger, ChainReader chain)
      throws InterruptedException {
    MEMBERS.forEach(
        member ->
            sendMessage(
                member, new PeerMessage.RequestLock(0, 1, ledger.getHeadId().height() + 1)));
    Execution empty = proposeUpdate(operator, ledger, List.of(), chain);
    waitUntil("co-signatures", () -> haveHonestMembersSigned(cosignatures, empty));
    List<NodeSignature> signatures =
        HONEST_MEMBERS.stream()
            .map(member -> new NodeSignature(member, cosignatures.get(member).signature()))
            .toList();
    PeerMessage certified =
        new PeerMessage.Certified(0, new QuorumProof.Certificate(empty.header(), signatures));
    MEMBERS.forEach(member -> sendMessage(member, certified));
  }

  private Execution proposeUpdate(
      Signer operator, Ledger ledger, List<Entry> entries, ChainReader chain) {
    UpdateBuilder builder =
        ledger.beginUpdate(1, chain.getHeight(), System.currentTimeMillis(), Hash.ZERO, chain);
    entries.forEach(builder::addEntry);
    Execution execution = builder.finishUpdate(List.of(), 0);
    sendProposal(operator, execution.header(), execution.body(), MEMBERS);
    return execution;
  }

  private static boolean haveHonestMembersSigned(
      Map<Integer, SignedAttestation> attestations, Execution execution) {
    return HONEST_MEMBERS.stream()
        .map(attestations::get)
        .allMatch(signed -> signed != null && signed.attestation().update().equals(execution.id()));
  }

  private Void runTransport(Signer signer, Verifier verifier, ChainFact.Route route)
      throws IOException {
    try (CoreLoop created = new CoreLoop()) {
      PeerTransport.Listener listener =
          new PeerTransport.Listener() {
            @Override
            public void onPeerMessage(int peer, PeerMessage message) {
              if (message.ledger() == 0) {
                recordMessage(peer, message);
              }
            }

            @Override
            public void onPeerReset(int peer) {}
          };
      PeerTransport connection = new PeerTransport(created, 0, signer, verifier, listener);
      route.operators().forEach(connection::updatePeer);
      BitSet participants = new BitSet();
      participants.set(0, 6);
      connection.updateParticipants(participants);

      loop = created;
      transport = connection;
      assertThat(created.runUntilStopped()).isNull();
    }
    return null;
  }

  private void recordMessage(int peer, PeerMessage message) {
    switch (message) {
      case PeerMessage.Updates updates -> responses.add(updates);
      case PeerMessage.Status status when status.ready() -> readyMembers.add(peer);
      case PeerMessage.Attest attest
          when attest.attestation().attestation().kind() == Attestation.Kind.PREVOTE
              && attest.attestation().signer() == peer ->
          prevotes.put(peer, attest.attestation());
      case PeerMessage.Attest attest
          when attest.attestation().attestation().kind() == Attestation.Kind.COSIGN ->
          cosignatures.put(peer, attest.attestation());
      case PeerMessage.Reports received ->
          received.reports().forEach(signed -> reports.put(signed.report().member(), signed));
      default -> {}
    }
  }

  private void sendMessage(int peer, PeerMessage message) {
    loop.postEvent(() -> transport.sendMessage(peer, message));
  }

  /** Executes the longest log among members 3, 4 and 5. */
  private Ledger fetchLedger(ChainReader chain) throws InterruptedException {
    Ledger ledger = Ledger.createEmpty(0);
    for (int member : HONEST_MEMBERS) {
      List<Update> updates;
      do {
        sendMessage(member, new PeerMessage.FetchUpdates(0, ledger.getHeadId().height() + 1));
        updates = Objects.requireNonNull(responses.poll(1, TimeUnit.MINUTES)).updates();
        updates.forEach(update -> ledger.executeUpdate(update, chain));
      } while (!updates.isEmpty());
    }
    return ledger;
  }

  private void sendProposal(Signer signer, Header header, UpdateBody body, List<Integer> members) {
    Signature signature =
        signer.signRecord(new Attestation(Attestation.Kind.PROPOSE, header.computeId()));
    PeerMessage message = new PeerMessage.Propose(0, new Update(header, signature, body), null);
    members.forEach(member -> sendMessage(member, message));
  }

  private static Header createInvalidHeader(Header parent, UpdateBody body, int index) {
    return new Header(
        0,
        1,
        parent.height() + 1,
        parent.computeId().hash(),
        parent.chainHeight(),
        body.computeHash(),
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        new Totals(index, 0, 0, 0, 0, 0, 0),
        0,
        parent.timeMillis());
  }

  private Receipt createReceipt(Execution payment, List<Signer> signers) {
    Attestation prevote = new Attestation(Attestation.Kind.PREVOTE, payment.id());
    List<NodeSignature> signatures = new ArrayList<>();
    for (int member = 1; member <= 5; member++) {
      signatures.add(
          new NodeSignature(
              member,
              member < 3
                  ? signers.get(member).signRecord(prevote)
                  : prevotes.get(member).signature()));
    }
    HeaderProof header =
        new HeaderProof(List.of(), new QuorumProof.Certificate(payment.header(), signatures));
    return new Receipt(
        Receipt.VERSION,
        new ResultProof(payment.results().get(0), payment.resultsTree().getPath(0), header),
        new ResultProof(payment.results().get(1), payment.resultsTree().getPath(1), header));
  }

  /** Returns a report that names the epoch's start as the member's head. */
  private static SignedReport signReport(List<Signer> signers, int member) {
    Signer signer = signers.get(member);
    Hash secret = Lottery.deriveSecret(signer, 0, 1);
    Report report =
        new Report(
            0, 1, member, null, List.of(), null, Verdict.BLAMELESS, null, List.of(), false, secret);
    return new SignedReport(report, signer.signRecord(report));
  }

  private static TakeoverOutcome findOutcome(NetworkClient client) {
    return TestCluster.listBlocks(client).stream()
        .flatMap(block -> block.outcomes().stream())
        .filter(outcome -> outcome.base().ledger() == 0)
        .findFirst()
        .orElse(null);
  }

  private static ChainReader createChainReader(NetworkClient client, ChainFact.Route route) {
    List<Block> blocks = TestCluster.listBlocks(client);
    return new ChainReader() {
      @Override
      public @Nullable Hash findBlockHash(long height) {
        return height < 1 || height > blocks.size()
            ? null
            : Hashing.hashRecord(blocks.get((int) height - 1));
      }

      @Override
      public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
        return blocks.subList((int) afterHeight, (int) throughHeight).stream()
            .flatMap(block -> block.vaultEvents().stream())
            .filter(event -> event.ledger() == ledger)
            .toList();
      }

      @Override
      public long getHeight() {
        return blocks.size();
      }

      @Override
      public LedgerRecord findLedger(int ledger) {
        return route.ledger();
      }

      @Override
      public EpochRecord findEpoch(int ledger, int epoch) {
        return route.epochs().getFirst();
      }

      @Override
      public OperatorRecord findOperator(int operator) {
        return route.operators().get(operator);
      }
    };
  }

  private static void waitUntil(String description, BooleanSupplier condition)
      throws InterruptedException {
    long deadlineNs = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    for (long delayMs = 5; !condition.getAsBoolean(); delayMs = Math.min(500, delayMs + 5)) {
      assertThat(System.nanoTime()).as("timeout for " + description).isLessThan(deadlineNs);
      Thread.sleep(delayMs);
    }
  }
}
