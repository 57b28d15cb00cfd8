package org.tarnwell.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;

/**
 * Opens chains that release 0acc51e wrote under the random transactions of its ChainPropertyTest,
 * with its snapshots at every tenth block as the expected states.
 */
class Format1MigrationTest {
  record Fixture(
      long seed,
      int quorumSize,
      int blockCapacity,
      List<SignedBlock> blocks,
      List<Bytes> snapshots) {}

  static Fixture readFixture(String resource) throws IOException {
    try (InputStream input =
        new GZIPInputStream(
            Objects.requireNonNull(Format1MigrationTest.class.getResourceAsStream(resource)))) {
      return Encoding.decodeValue(Fixture.class, input.readAllBytes());
    }
  }

  static TestNetwork createNetwork(Fixture fixture) {
    return new TestNetwork(10, fixture.quorumSize(), fixture.blockCapacity(), fixture.seed());
  }

  static Chain restoreChain(TestNetwork network, Bytes snapshot) {
    return Chain.restoreChain(
        snapshot.getArray(), network.chainSigner, new Verifier(network.scheme, network.networkId));
  }

  /**
   * Returns what an import must reproduce. A held stake's deadline and beneficiaries may differ.
   */
  private static List<Object> describeState(Chain chain) {
    ChainState.Snapshot state =
        Encoding.decodeValue(ChainState.Snapshot.class, chain.createSnapshot());
    List<Object> facts =
        new ArrayList<>(
            List.of(
                state.lastBlockHash(),
                state.poolBalance(),
                state.operators(),
                state.accounts().stream()
                    .filter(account -> account.balance() != 0 || account.nonce() != 0)
                    .toList()));
    for (LedgerState.Snapshot ledger : state.ledgers()) {
      facts.addAll(
          List.of(
              ledger.published().vault(),
              ledger.published().stake(),
              ledger.epochs(),
              ledger.pendingStake(),
              ledger.certified(),
              ledger.reports(),
              ledger.paidWithdrawals()));
      ledger.heldStakes().stream()
          .filter(held -> held.amount() > 0)
          .sorted(Comparator.comparingInt(HeldStake::epoch))
          .forEach(
              held ->
                  facts.add(List.of(held.epoch(), held.operator(), held.amount(), held.status())));
      facts.add(ledger.reports().isEmpty() ? 0 : ledger.timerStartedAt());
    }
    return facts;
  }

  @ParameterizedTest
  @ValueSource(ints = {49, 54, 59})
  void importsBlocksToTheStateThatFormatOneExecuted(int seed) throws IOException {
    Fixture fixture = readFixture("/format1/chain-" + seed + ".bin.gz");
    TestNetwork network = createNetwork(fixture);
    Chain fromGenesis =
        Chain.createChain(
            network.genesis, network.chainSigner, new Verifier(network.scheme, network.networkId));
    fromGenesis.replayBlock(fixture.blocks().getFirst());
    for (int index = 1; index < fixture.snapshots().size(); index++) {
      for (Chain chain :
          List.of(fromGenesis, restoreChain(network, fixture.snapshots().get(index - 1)))) {
        fixture.blocks().subList(index * 10 - 9, index * 10 + 1).forEach(chain::replayBlock);
        assertThat(describeState(chain))
            .isEqualTo(describeState(restoreChain(network, fixture.snapshots().get(index))));
      }
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {49, 54, 59})
  void finishesEveryFreezeThatFormatOneBegan(int seed) throws IOException {
    Fixture fixture = readFixture("/format1/chain-" + seed + ".bin.gz");
    for (int blockCount = 5; blockCount <= fixture.blocks().size(); blockCount += 14) {
      TestNetwork network = createNetwork(fixture);
      network.chain = restoreChain(network, fixture.snapshots().getFirst());
      fixture.blocks().subList(1, blockCount).forEach(network.chain::replayBlock);
      network.follower.blocks.clear();
      fixture
          .blocks()
          .subList(0, blockCount)
          .forEach(signed -> network.follower.applyBlock(signed.block()));
      List<LedgerRecord> before =
          IntStream.range(0, network.chain.getSummary().ledgerCount())
              .mapToObj(network::getLedger)
              .toList();
      assertThat(network.submitInvalid(network.createPresence(0)))
          .isEqualTo(ProblemCode.UNAVAILABLE);
      assertThat(network.createBlock().parameters()).isNotNull();
      fixture.blocks().stream()
          .flatMap(signed -> signed.block().transactions().stream())
          .filter(
              transaction ->
                  transaction instanceof Transaction.Order
                      || transaction instanceof Transaction.Claim
                      || transaction instanceof Transaction.Rotation)
          .forEach(network::submitInvalid);
      for (LedgerRecord old : before) {
        if (old.takeover() != null) {
          network.submitValid(
              new Transaction.Freeze(
                  network.createReports(
                      old.id(), network.listMembers(old.id()).size(), Verdict.BLAMELESS)));
        }
      }
      network.createBlocks(31);

      for (LedgerRecord old : before) {
        Takeover takeover = old.takeover();
        EpochRecord epoch = network.getEpoch(old.id(), old.currentEpoch());
        assertThat(network.getLedger(old.id()))
            .isEqualTo(network.chain.getReader().findLedger(old.id()));
        if (takeover != null) {
          assertThat(epoch.state()).isEqualTo(EpochRecord.State.ENDED);
        }
        if (takeover != null && takeover.outcome() != null) {
          assertThat(epoch.end()).isEqualTo(takeover.outcome().base());
          assertThat(network.getLedger(old.id()).vacancy() != null)
              .isEqualTo(
                  takeover.outcome().verdict() != Verdict.BLAMELESS
                      || network.getOperator(epoch.operator()).convicted());
        }
      }
    }
  }
}
