package org.tarnwell.lab.load;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Nested;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.tarnwell.client.WalletView;
import org.tarnwell.lab.simulator.Simulation;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedRequest;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.lab.simulator.traffic.WalletCalls;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Answer.WalletPage;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.wallet.Address;

/** A replica's cached page must not end an audit early. */
class FinalCheckTest {
  private static Header createHeader(int epoch, long height) {
    return new Header(
        0, epoch, height, Hash.ZERO, 0, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, null, 0);
  }

  @ParameterizedTest
  @CsvSource({
    "2, 100, true",
    "2, 101, true",
    "3, 101, true",
    "2, 99, false",
    "1, 99, false",
    // A higher header of an older epoch is void, and a lower one of a newer epoch is a rollback.
    "1, 101, false",
    "3, 99, false"
  })
  void headerMustReachBothEpochAndHeightOfProbe(int epoch, long height, boolean expected) {
    assertThat(FinalCheck.isAtOrAfter(createHeader(epoch, height), createHeader(2, 100)))
        .isEqualTo(expected);
  }

  /** Uses certified pages of a simulated ledger, from before and after the wallet's last entry. */
  @Nested
  class CertifiedPages {
    private final Simulation simulation =
        new Simulation(Topology.createTopology(5), new SplittableRandom(1));
    private final World world = simulation.getWorld();
    private final Address wallet = simulation.getWallets().getAddress(0, 0);
    private final WalletPage stalePage;
    private final Header probed;
    private final WalletPage freshPage;

    CertifiedPages() {
      simulation.startSimulation();
      simulation.runBlocks(1.5);
      completePayment();
      stalePage = fetchPage(null);
      completePayment();
      probed = fetchPage(new UUID(1, 1)).header().getHeader();
      freshPage = fetchPage(null);
    }

    @Test
    void stalePageVerifiesButPrecedesProbe() {
      WalletView stale = readPage(stalePage).join();
      WalletView fresh = readPage(freshPage).join();
      assertThat(fresh.entries()).hasSize(stale.entries().size() + 1);
      assertThat(FinalCheck.isAtOrAfter(stale.header(), probed)).isFalse();
      assertThat(FinalCheck.isAtOrAfter(fresh.header(), probed)).isTrue();
    }

    @Test
    void truncatedHistoryUnderFreshHeaderIsRefused() {
      assertThat(readPage(truncateFreshPage(freshPage))).isCompletedExceptionally();
    }

    @Test
    void staleStateUnderFreshHeaderIsRefused() {
      assertThat(readPage(truncateFreshPage(stalePage))).isCompletedExceptionally();
    }

    /** Returns the stale entries under the fresh header, with the state of stateSource. */
    private WalletPage truncateFreshPage(WalletPage stateSource) {
      return new WalletPage(
          stateSource.state(),
          stateSource.statePath(),
          freshPage.header(),
          null,
          stalePage.entries(),
          null);
    }

    private CompletableFuture<WalletView> readPage(Answer answer) {
      return new ReplicaPageReader(
              (_, _) -> CompletableFuture.completedFuture(answer),
              new ProofVerifier(world.getChain()::findEpoch, world.getVerifier()),
              _ -> List.of(1))
          .readPage(wallet, _ -> null, 0);
    }

    private void completePayment() {
      SimulatedWallets wallets = simulation.getWallets();
      SimulatedRequest payment = wallets.sendPayment(wallet, wallets.getAddress(0, 1), 1);
      simulation.runUntil("a payment", 1, payment::isFinal);
    }

    private WalletPage fetchPage(UUID nonce) {
      List<WalletPage> pages = new ArrayList<>();
      new WalletCalls(world)
          .startCall(
              wallet.ledger(),
              new Call.Read(wallet.key(), nonce, 0, HistoryJob.PAGE_ENTRIES),
              (_, answer) -> answer instanceof WalletPage page && pages.add(page));
      simulation.runUntil("a page", 1, () -> !pages.isEmpty());
      return pages.getFirst();
    }
  }
}
