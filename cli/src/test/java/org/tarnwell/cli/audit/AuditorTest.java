package org.tarnwell.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.cli.audit.AuditReport.Finding;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.RunningTotals;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Delegation;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

final class AuditorTest {
  private interface NodeFunction {
    Answer callNode(OperatorRecord node, int ledger, Call call) throws IOException;
  }

  private final SplittableRandom random = new SplittableRandom(1);
  private MemoryNetwork network = new MemoryNetwork(0);
  private long supplyError;
  private boolean replays = true;

  private AuditReport runAudit() throws IOException {
    return runAudit(network::callNode);
  }

  private AuditReport runAudit(NodeFunction nodes) throws IOException {
    AuditSource source =
        new AuditSource() {
          @Override
          public ChainFact.Summary fetchSummary() {
            ChainFact.Summary real = network.fetchSummary();
            return new ChainFact.Summary(
                real.chainHeight(),
                0,
                0,
                0,
                0,
                0,
                real.poolBalance(),
                real.totalSupply(),
                real.accountBalances() + supplyError,
                real.stakeBalances());
          }

          @Override
          public List<SignedBlock> fetchBlocks(long fromHeight) {
            return network.fetchBlocks(fromHeight);
          }

          @Override
          public Answer callNode(OperatorRecord node, int ledger, Call call) throws IOException {
            return nodes.callNode(node, ledger, call);
          }

          @Override
          public boolean waitForNewerHeads(Duration elapsed) {
            return network.waitForNewerHeads(elapsed);
          }
        };
    return new Auditor(source, network.verifier, network.chainSigner.getPublicKey(), _ -> {})
        .runAudit(replays);
  }

  /** Some amounts exceed the headroom, so some transfers are refunded. */
  private void runTraffic(int transferCount) {
    synchronized (network) {
      for (int count = 0; count < transferCount; count++) {
        int source = random.nextInt(MemoryNetwork.LEDGER_COUNT);
        int destination = (source + random.nextInt(1, 4)) % MemoryNetwork.LEDGER_COUNT;
        network.transferAmount(source, destination, random.nextLong(1, 3000));
        if (random.nextInt(4) == 0) {
          network.anchorLedger(destination);
        }
      }
    }
  }

  private void assertOnlyFinding(AuditReport report, Check check, Integer ledger, long height) {
    assertThat(report.passed()).isFalse();
    assertThat(report.findings())
        .extracting(Finding::check, Finding::ledger, Finding::height)
        .containsExactly(tuple(check, ledger, height));
  }

  private void replaceHead(int ledger, int epoch, long extraBalances) {
    Update old = network.histories.get(ledger).removeLast();
    Header head = old.header();
    Totals totals =
        new Totals(
            head.totals().balances() + extraBalances, 0, head.totals().reserves(), 0, 0, 0, 0);
    Header forged =
        new Header(
            ledger,
            epoch,
            head.height(),
            head.parent(),
            head.chainHeight(),
            head.bodyHash(),
            head.resultsRoot(),
            head.stateRoot(),
            head.readsRoot(),
            totals,
            0,
            head.timeMillis());
    network.histories.get(ledger).add(network.signUpdate(forged, old.body()));
  }

  /** Ledger 0 loses a paid withdrawal and a credited debit. Returns the debit's delivery. */
  private Entry.Delivery loseWithdrawalAndDebit() {
    int baseHeight = network.histories.get(0).size();
    Execution withdrawal =
        network.saveUpdate(
            0, network.createRequest(0, new Action.Withdraw(network.getAddress(0).key(), 500)));
    network.payWithdrawal(0, withdrawal);
    network.transferAmount(0, 1, 5);
    network.anchorLedger(0);
    network.declareBase(0, baseHeight, List.of(withdrawal.results().getFirst()));
    return (Entry.Delivery) network.histories.get(1).getLast().body().entries().getFirst();
  }

  @Test
  void passesADeclaredBaseOnceItsChannelIsRepaired() throws IOException {
    Entry.Delivery delivery = loseWithdrawalAndDebit();
    assertThat(runAudit().findings())
        .extracting(Finding::check)
        .containsExactlyInAnyOrder(Check.CHANNEL, Check.CONSERVATION);

    network.saveUpdate(
        0,
        network.createCursorStep(0, 1, List.of(0, 2), delivery.proof()),
        new Entry.ChannelRepair(1, new RepairStep.Messages(delivery.messages(), List.of())));

    AuditReport report = runAudit();
    assertThat(report.findings()).isEmpty();
    assertThat(report.movingChannelCount()).isZero();
    replays = false;
    assertThat(runAudit().findings()).isEmpty();
  }

  /** Operators 0, 2 and 3 are the members of ledger 1. */
  @ParameterizedTest
  @CsvSource({"0, 1, 0", "0, 0, 0", "0, 2, 1"})
  void findsARepairWithoutValidSignatures(int firstSigner, int secondSigner, int signatureShift)
      throws IOException {
    ResultProof proof = loseWithdrawalAndDebit().proof();
    QuorumProof.Certificate certificate = proof.header().certificate();
    List<NodeSignature> signatures =
        certificate.signatures().stream()
            .map(signed -> new NodeSignature(signed.signer() + signatureShift, signed.signature()))
            .toList();
    HeaderProof header =
        new HeaderProof(List.of(), new QuorumProof.Certificate(certificate.header(), signatures));

    network.saveUpdate(
        0,
        network.createCursorStep(
            0,
            1,
            List.of(firstSigner, secondSigner),
            new ResultProof(proof.result(), proof.path(), header)));

    assertOnlyFinding(runAudit(), Check.HISTORY, 0, network.histories.get(0).size());
  }

  @Test
  void passesAnIdleNetworkAndReportsExposure() throws IOException {
    runTraffic(60);
    network.saveUpdate(
        1, network.createRequest(1, new Action.Withdraw(network.getAddress(1).key(), 9)));

    AuditReport report = runAudit();

    assertThat(report.findings()).isEmpty();
    assertThat(report.channelCount()).isEqualTo(12);
    assertThat(report.ledgers()).hasSize(4).allMatch(ledger -> ledger.signatureCount() > 10);
    assertThat(Json.writeString(report)).contains("\"passed\":true");
    assertThat(AuditCommand.formatReport(report)).contains("Audit passed");
  }

  @Test
  void replaysTheRowsOfAMultiTransfer() throws IOException {
    List<Action.Row> rows =
        IntStream.range(0, MemoryNetwork.LEDGER_COUNT)
            .mapToObj(
                ledger -> new Action.Row(new UUID(1, ledger), network.getAddress(ledger), 10, ""))
            .toList();
    network.saveUpdate(
        0, network.createRequest(0, new Action.MultiTransfer(rows, 1, new UUID(0, 0), true)));
    network.transferAmount(0, 1, 5);

    AuditReport report = runAudit();

    assertThat(report.findings()).isEmpty();
    assertThat(report.ledgers().getFirst().totals().pendingOutbound()).isEqualTo(3 * 11 + 6);
    assertThat(report.ledgers().get(1).totals().netPosition()).isEqualTo(15);
  }

  @Test
  void countsEveryVaultThatAMajorityControls() throws IOException {
    long vault = MemoryNetwork.OPENING_BALANCE + MemoryNetwork.LIQUIDITY;
    assertThat(runAudit().exposures())
        .hasSize(4)
        .extracting(AuditReport.Exposure::controlledReserves, AuditReport.Exposure::stake)
        .containsOnly(tuple(2 * vault, 2 * MemoryNetwork.STAKE));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void passesANetworkThatAdvancesBetweenAllReads(boolean isTrimmed) throws IOException {
    network.isTrimmed = isTrimmed;
    runTraffic(10);
    Map<Integer, Answer> heads = new HashMap<>();

    AuditReport report =
        runAudit(
            (node, ledger, call) -> {
              synchronized (network) {
                if (call instanceof Call.GetUpdates) {
                  return network.callNode(node, ledger, call);
                }
                runTraffic(5);
                return heads.computeIfAbsent(ledger, _ -> network.callNode(node, ledger, call));
              }
            });

    assertThat(report.findings()).isEmpty();
    assertThat(report.movingChannelCount()).isPositive();
  }

  @Test
  void passesIfOneNodeServesTheSavedHistory() throws IOException {
    runTraffic(10);
    Answer falsePage = new Answer.UpdatePage(network.histories.get(0).reversed());

    AuditReport report =
        runAudit(
            (node, ledger, call) ->
                switch (node.id()) {
                  case 0 -> throw new IOException("connection refused");
                  case 3 -> network.callNode(node, ledger, call);
                  default ->
                      call instanceof Call.GetHead
                          ? network.callNode(node, ledger, call)
                          : falsePage;
                });

    assertThat(report.findings()).isEmpty();
  }

  @Test
  void failsIfALedgerIsUnavailable() throws IOException {
    Answer problem = Answer.Problem.createProblem(ProblemCode.UNAVAILABLE, "down");
    AuditReport report =
        runAudit(
            (node, ledger, call) -> ledger == 2 ? problem : network.callNode(node, ledger, call));
    assertOnlyFinding(report, Check.UNAVAILABLE, 2, 1);
  }

  /** The nodes of ledger 0 hold no certificate of the last update before its freeze. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keylessAuditNeedsAnUncertifiedBaseOnlyIfTheTotalsDiffer(boolean hasDebit)
      throws IOException {
    replays = false;
    Answer certified = network.callNode(null, 0, new Call.GetTotals());
    if (hasDebit) {
      network.transferAmount(0, 1, 5);
    } else {
      network.saveUpdate(0);
    }
    network.freezeLedger(0);

    AuditReport report =
        runAudit(
            (node, ledger, call) -> ledger == 0 ? certified : network.callNode(node, ledger, call));

    assertThat(report.findings())
        .extracting(Finding::check)
        .isEqualTo(hasDebit ? List.of(Check.UNAVAILABLE) : List.of());
  }

  /** The nodes of ledger 0 lack the certificate of a credited debit in their first readings. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keylessAuditReportsNoCreatedValueForAStaleHead(boolean isStalled) throws IOException {
    replays = false;
    Answer staleHead = network.callNode(null, 0, new Call.GetTotals());
    network.transferAmount(0, 1, 5);
    AtomicLong callCount = new AtomicLong();

    AuditReport report =
        runAudit(
            (node, ledger, call) ->
                ledger == 0
                        && (isStalled
                            || callCount.incrementAndGet() <= 4 * MemoryNetwork.LEDGER_COUNT)
                    ? staleHead
                    : network.callNode(node, ledger, call));

    assertThat(report.findings())
        .extracting(Finding::check, Finding::ledger)
        .isEqualTo(isStalled ? List.of(tuple(Check.UNAVAILABLE, 0)) : List.of());
  }

  /** Ledgers 2 and 3 move more than the created value while the audit waits for the idle ones. */
  @Test
  void keylessAuditFindsCreatedValueBesidePaymentsDuringItsWait() throws IOException {
    replays = false;
    network.transferAmount(0, 1, 500);
    network.truncateHistory(0, 2);
    AtomicLong callCount = new AtomicLong();
    int callsPerReading = MemoryNetwork.LEDGER_COUNT * MemoryNetwork.LEDGER_COUNT;

    AuditReport report =
        runAudit(
            (node, ledger, call) -> {
              synchronized (network) {
                long callIndex = callCount.getAndIncrement();
                if (callIndex == callsPerReading) {
                  network.transferAmount(2, 3, 5);
                } else if (callIndex == 2 * callsPerReading) {
                  network.transferAmount(2, 3, 1000);
                }
                return network.callNode(node, ledger, call);
              }
            });

    assertOnlyFinding(report, Check.CONSERVATION, null, 1);
  }

  @Test
  void keylessAuditComparesALedgerThatOpensBetweenItsReadings() {
    network.forgeDelivery(
        0,
        1,
        new ChannelMessage(
            1,
            0,
            new ChannelMessage.Credit(
                network.getAddress(0).key(), network.getAddress(1).key(), new UUID(0, 1), 7, "")));
    Map<Integer, TransferBounds.Reading> earlier = Map.of(0, readTotals(0), 1, readTotals(1));
    network.transferAmount(0, 2, 5);

    assertThat(
            TransferBounds.computeExcess(
                earlier, Map.of(0, readTotals(0), 1, readTotals(1), 2, readTotals(2))))
        .isEqualTo(7 - 5 - 1);
  }

  private TransferBounds.Reading readTotals(int ledger) {
    Answer.ProvenTotals totals =
        (Answer.ProvenTotals) network.callNode(null, ledger, new Call.GetTotals());
    return new TransferBounds.Reading(totals.certificate().header(), totals.running().totals());
  }

  @Test
  void findsAForgedWalletSignature() throws IOException {
    Request request = network.createRequest(1, new Action.Open()).request().request();
    network.saveUpdate(
        1,
        new Entry.Submission(new SignedRequest(request, network.getSigner(1).signRecord(request))));
    network.saveUpdate(1);

    AuditReport report = runAudit();

    assertOnlyFinding(report, Check.HISTORY, 1, 3);
    assertThat(AuditCommand.formatFinding(report.findings().getFirst()))
        .contains("ledger 1 height 3", "signature");
  }

  /** Saves a transfer that sessionKey signs, under delegator's delegation to the signer 90. */
  private void saveDelegatedTransfer(int delegator, int sessionKey) {
    SignedRequest own =
        network.createRequest(1, new Action.Transfer(network.getAddress(1), 1, 10, "")).request();
    Delegation delegation =
        Delegation.signDelegation(
            network.getSigner(delegator),
            own.request().wallet(),
            network.getSigner(90).getPublicKey(),
            own.request().expiry());
    network.saveUpdate(
        1,
        new Entry.Submission(
            SignedRequest.signWithSession(
                    network.getSigner(sessionKey), List.of(own), List.of(delegation))
                .getFirst()));
    network.saveUpdate(1);
  }

  @Test
  void acceptsADelegatedTransferAndFindsAForgedSessionSignature() throws IOException {
    saveDelegatedTransfer(51, 90);
    assertThat(runAudit().findings()).isEmpty();

    saveDelegatedTransfer(51, 91);
    assertOnlyFinding(runAudit(), Check.HISTORY, 1, 5);
  }

  @Test
  void findsAForgedDelegation() throws IOException {
    saveDelegatedTransfer(90, 90);

    assertOnlyFinding(runAudit(), Check.HISTORY, 1, 3);
  }

  @Test
  void findsAForgedSignatureOfABatch() throws IOException {
    Request request = network.createRequest(1, new Action.Open()).request().request();
    MerklePath path = new MerklePath(0, List.of(Hash.ZERO));
    network.saveUpdate(
        1,
        new Entry.Submission(
            new SignedRequest(request, network.getSigner(51).signRecord(request), null, path)));
    network.saveUpdate(1);

    assertOnlyFinding(runAudit(), Check.HISTORY, 1, 3);
  }

  @Test
  void acceptsOnlyAMinorityOfInvalidSignaturesInADelivery() throws IOException {
    network.invalidSignatureCount = 1;
    network.transferAmount(0, 1, 5);
    assertThat(runAudit().findings()).isEmpty();

    network.invalidSignatureCount = 2;
    network.transferAmount(0, 1, 5);
    assertOnlyFinding(runAudit(), Check.HISTORY, 1, 4);
  }

  @Test
  void findsInflatedBalances() throws IOException {
    replaceHead(2, 1, 1);
    assertOnlyFinding(runAudit(), Check.HISTORY, 2, 2);
  }

  @Test
  void findsAnUpdateOfAnUnregisteredEpoch() throws IOException {
    network.saveUpdate(2);
    network.anchorLedger(2);
    Answer head = network.callNode(null, 2, new Call.GetHead());
    replaceHead(2, 7, 0);

    AuditReport report =
        runAudit(
            (node, ledger, call) ->
                ledger == 2 && call instanceof Call.GetHead
                    ? head
                    : network.callNode(node, ledger, call));

    assertOnlyFinding(report, Check.HISTORY, 2, 3);
    assertThat(report.findings().getFirst().detail()).contains("epoch=7");
  }

  @Test
  void findsAHistoryRewrittenBelowAnAnchor() throws IOException {
    network.saveUpdate(0, network.createRequest(0, new Action.Open()));
    network.anchorLedger(0);
    network.truncateHistory(0, 2);
    network.saveUpdate(0);
    assertOnlyFinding(runAudit(), Check.HISTORY, 0, 3);
  }

  @Test
  void findsACreditWhoseDebitWasRewritten() throws IOException {
    network.transferAmount(0, 1, 500);
    network.truncateHistory(0, 2);
    network.saveUpdate(0);

    assertThat(runAudit().findings())
        .extracting(Finding::check, Finding::ledger)
        .containsExactly(
            tuple(Check.CHANNEL, 0), tuple(Check.CHANNEL, 1), tuple(Check.CONSERVATION, 1));
  }

  @Test
  void findsACreditWithoutADebitInTrimmedUpdates() throws IOException {
    network.isTrimmed = true;
    network.transferAmount(0, 1, 500);
    assertThat(runAudit().findings()).isEmpty();
    network.truncateHistory(0, 2);
    network.saveUpdate(0);

    assertThat(runAudit().findings())
        .extracting(Finding::check, Finding::ledger)
        .containsExactly(tuple(Check.CHANNEL, 1), tuple(Check.CONSERVATION, 1));
  }

  /** The source's other transfer has the same amount, so only the hash chains differ. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void findsAReplacedMessageInTrimmedUpdates(boolean isMoving) throws IOException {
    network.isTrimmed = true;
    network.transferAmount(0, 1, 500);
    network.truncateHistory(0, 2);
    network.saveUpdate(
        0, network.createRequest(0, new Action.Transfer(network.getAddress(1), 500, 1, "")));
    for (int ledger = 0; ledger < MemoryNetwork.LEDGER_COUNT; ledger++) {
      network.saveUpdate(ledger);
    }
    if (isMoving) {
      // The destination runs ahead of the source's audited head.
      ChannelMessage next = new ChannelMessage(2, 0, new ChannelMessage.Acknowledgement());
      network.forgeDelivery(0, 1, next);
    }

    AuditReport report = runAudit();

    assertThat(report.findings())
        .extracting(Finding::check, Finding::ledger)
        .containsExactly(tuple(Check.CHANNEL, 1));
    assertThat(report.movingChannelCount()).isEqualTo(isMoving ? 1 : 0);
  }

  @Test
  void findsBalancesThatTheVaultDoesNotBack() throws IOException {
    network = new MemoryNetwork(1);
    assertOnlyFinding(runAudit(), Check.RESERVES, 0, 2);
  }

  @Test
  void findsValueCreatedOnTheChain() throws IOException {
    supplyError = 1;
    assertOnlyFinding(runAudit(), Check.CONSERVATION, null, 1);
  }

  @Test
  void acceptsProposalsOfParticipantsOnly() throws IOException {
    network.proposerOffset = 1;
    network.saveUpdate(0);
    assertThat(runAudit().findings()).isEmpty();
    network.proposerOffset = MemoryNetwork.LEDGER_COUNT;
    network.saveUpdate(0);
    assertOnlyFinding(runAudit(), Check.HISTORY, 0, 4);
  }

  @Test
  void auditsCertifiedTotalsWithoutReadingUpdates() throws IOException {
    replays = false;
    runTraffic(60);
    AuditReport report =
        runAudit(
            (node, ledger, call) -> {
              assertThat(call).isInstanceOf(Call.GetTotals.class);
              runTraffic(1);
              return network.callNode(node, ledger, call);
            });
    assertThat(report.findings()).isEmpty();
    assertThat(report.ledgers()).hasSize(4);
    assertThat(AuditCommand.formatReport(report)).contains("not replayed");
  }

  @Test
  void passesCertifiedTotalsWhileAnAmountMovesBackAndForth() throws IOException {
    replays = false;
    network.transferAmount(1, 0, 100);
    List<Map<Integer, Answer>> readings = new ArrayList<>();
    int[] callCounts = new int[MemoryNetwork.LEDGER_COUNT];

    // Each reading has ledger 1 before a debit, and ledger 0 after its credit.
    AuditReport report =
        runAudit(
            (node, ledger, call) -> {
              synchronized (network) {
                int readingIndex = callCounts[ledger]++ / MemoryNetwork.LEDGER_COUNT;
                if (readingIndex == readings.size()) {
                  network.transferAmount(0, 1, 100);
                  Answer sourceHead = network.callNode(node, 1, call);
                  network.transferAmount(1, 0, 100);
                  readings.add(Map.of(1, sourceHead));
                }
                return readings
                    .get(readingIndex)
                    .getOrDefault(ledger, network.callNode(node, ledger, call));
              }
            });

    assertThat(runAudit().findings()).isEmpty();
    assertThat(report.findings()).isEmpty();
  }

  @Test
  void findsACreditWithoutADebitWhileANodeForgesTheTotalOfCredits() throws IOException {
    replays = false;
    network.transferAmount(0, 1, 500);
    network.truncateHistory(0, 2);
    AtomicLong forgedAmount = new AtomicLong();

    AuditReport report =
        runAudit(
            (node, ledger, call) -> {
              synchronized (network) {
                if (node.id() != 0) {
                  return network.callNode(node, ledger, call);
                }
                network.saveUpdate(ledger);
                Answer.ProvenTotals real =
                    (Answer.ProvenTotals) network.callNode(node, ledger, call);
                return new Answer.ProvenTotals(
                    real.certificate(),
                    new RunningTotals.Proof(
                        new RunningTotals(forgedAmount.addAndGet(1000), List.of()),
                        real.running().path()));
              }
            });

    assertOnlyFinding(report, Check.CONSERVATION, null, 1);
  }

  @Test
  void findsInsolvencyInCertifiedTotals() throws IOException {
    replays = false;
    replaceHead(2, 1, MemoryNetwork.LIQUIDITY + 1);
    assertOnlyFinding(runAudit(), Check.RESERVES, 2, 2);
    network = new MemoryNetwork(1);
    assertOnlyFinding(runAudit(), Check.RESERVES, 0, 2);
  }

  @Test
  void findsACreditWithoutADebitInCertifiedTotals() throws IOException {
    replays = false;
    network.transferAmount(0, 1, 500);
    assertThat(runAudit().findings()).isEmpty();
    network.truncateHistory(0, 2);
    assertOnlyFinding(runAudit(), Check.CONSERVATION, null, 1);
  }

  @Test
  void findsAForgedBlock() throws IOException {
    network.createBlock();
    Block block = network.blocks.removeLast().block();
    network.blocks.add(new SignedBlock(block, network.getSigner(0).signRecord(block)));
    assertOnlyFinding(runAudit(), Check.CHAIN, null, 2);
  }
}
