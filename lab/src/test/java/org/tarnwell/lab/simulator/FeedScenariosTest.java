package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedWallets;
import org.tarnwell.lab.simulator.traffic.WalletCalls;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.FeedItem;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.FeedChecks;
import org.tarnwell.protocol.verification.ProofVerifier;
import org.tarnwell.protocol.verification.VerificationException;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * The feed of ledger 0 under a seed's random faults: rollbacks, snapshots, backfills, takeovers.
 */
class FeedScenariosTest {
  private final List<Result.WalletEntry> followed = new ArrayList<>();
  private Simulation simulation;
  private World world;
  private PublicKey viewKey;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("feedSeedCount", 8));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void followerAndEveryParticipantHaveTheCommittedEntries(long seed) {
    simulation = Simulation.createSimulation(seed);
    world = simulation.getWorld();
    SimulatedWallets wallets = simulation.getWallets();
    viewKey = wallets.getAddress(1, 0).key();
    List<Address> addresses =
        IntStream.range(1, Topology.WALLETS_PER_LEDGER)
            .mapToObj(index -> wallets.getAddress(0, index))
            .toList();
    Action addition = new Action.AddViewKey(viewKey);
    Runnable start =
        () -> {
          for (Address wallet : addresses) {
            wallets.submitRequest(
                wallets.signRequest(wallet, addition, Limits.MAX_EXPIRY_BLOCKS / 2));
          }
          followFeed(new WalletCalls(world));
        };
    world.getLoop().scheduleAfterBlocks(0.1, start);
    simulation.runRandomFaults();
    if (!simulation.getModel().mustProgress(0)) {
      return; // No promise covers a ledger that the seed's faults have captured or stalled.
    }

    List<Result.WalletEntry> expected = new ArrayList<>();
    for (Address wallet : addresses) {
      boolean hasKey = false;
      for (var entry : simulation.getInvariants().getLinearHistory().listEntries(wallet)) {
        hasKey |= entry.type() == EntryType.VIEW_KEY_ADDED;
        if (hasKey) {
          expected.add(entry);
        }
        hasKey &= entry.type() != EntryType.SIGNING_KEY_SET;
      }
    }
    simulation.runUntil("the follower", 4, () -> followed.size() >= expected.size());
    assertThat(followed).isNotEmpty().containsExactlyInAnyOrderElementsOf(expected);
    for (int node : world.getChain().getCurrentEpoch(0).listParticipants()) {
      if (!simulation.getModel().isByzantine(node) && world.getNode(node).isRunning()) {
        assertThat(readFeed(node)).as("the feed of node=%d", node).isEqualTo(followed);
      }
    }
  }

  private void followFeed(WalletCalls calls) {
    Call.GetFeedPage call = new Call.GetFeedPage(viewKey, followed.size(), true);
    calls.startCall(
        0,
        call,
        (node, answer) -> {
          List<Result.WalletEntry> entries = verifyAnswer(node, call, answer);
          if (followed.addAll(entries)) {
            followFeed(calls);
          }
          return !entries.isEmpty();
        });
  }

  /** Repeats a refused call, since the first read of a damaged row only starts its repair. */
  private List<Result.WalletEntry> readFeed(int node) {
    List<Result.WalletEntry> entries = new ArrayList<>();
    simulation.runUntil(
        "the feed of node=" + node,
        8,
        () -> {
          Call.GetFeedPage call = new Call.GetFeedPage(viewKey, entries.size(), false);
          world
              .getNode(node)
              .receiveCall(
                  new LedgerCall(0, true, call),
                  answer -> {
                    if (entries.size() == call.after()) {
                      entries.addAll(verifyAnswer(node, call, answer));
                    }
                  });
          return entries.size() >= followed.size();
        });
    return entries;
  }

  private List<Result.WalletEntry> verifyAnswer(int node, Call.GetFeedPage call, Answer answer) {
    if (!(answer instanceof Answer.FeedPage page)) {
      return List.of();
    }
    ProofVerifier proofs =
        new ProofVerifier(world.getChain().getReader()::findEpoch, world.getVerifier());
    try {
      return FeedChecks.verifyPage(proofs, 0, call, page).stream()
          .map(linked -> ((FeedItem.Disclosed) linked.item()).entry())
          .toList();
    } catch (VerificationException invalid) {
      assertThat(simulation.getModel().isByzantine(node)).as("node=%d: %s", node, invalid).isTrue();
      return List.of();
    }
  }
}
