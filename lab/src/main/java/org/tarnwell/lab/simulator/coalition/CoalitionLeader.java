package org.tarnwell.lab.simulator.coalition;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.ledger.Execution;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.WalletState;
import org.tarnwell.replication.message.PeerMessage;

/** Extends a {@link Branch} as a {@link LeadingPolicy} says, until the branch loses the lead. */
final class CoalitionLeader {
  private static final int MAX_PADDED_UPDATES = 3;
  private static final int MAX_FILLER_UPDATES = 600;
  private static final long MIN_FLOOD_PERIOD_MICROS = 5000;
  private static final int UNOPENED_WALLET_INDEX = 7;
  private static final String LONG_MEMO = "m".repeat(Limits.MAX_MEMO_BYTES);

  private final Coalition coalition;
  private final World world;
  private final SplittableRandom random;
  private final LeadingPolicy policy;
  private final Branch branch;
  private final int ledger;
  private long deliveredHeight;
  private int remainingPaddingCount;
  private int paddedUpdateCount;
  private int fillerCount;
  private int bulkIndex;
  private int bulkCount;
  private boolean hidesCertificates;
  private boolean isStopped;

  CoalitionLeader(Coalition coalition, LeadingPolicy policy, Branch branch) {
    this.coalition = coalition;
    this.policy = policy;
    this.branch = branch;
    world = coalition.getWorld();
    random = world.getRandom();
    ledger = branch.getEpoch().ledger();
  }

  void startLeading(List<LeadingPolicy.Event> events) {
    branch.setCertificateListener(this::onCertificate);
    coalition.repeatTask(
        policy.periodMicros(),
        () -> {
          if (canPropose()
              && countUncertified()
                  <= Math.max(policy.depth(), 2 * Limits.MAX_UNCERTIFIED_UPDATES)) {
            proposeUpdate();
          }
          return canPropose();
        });
    for (int index = 0; index < events.size(); index++) {
      LeadingPolicy.Event event = events.get(index);
      world
          .getLoop()
          .scheduleTask((index + 1) * policy.eventPeriodMicros(), () -> startEvent(event));
    }
  }

  private boolean canPropose() {
    return !isStopped
        && coalition.isLeading(branch)
        && Objects.requireNonNull(branch.getState().getHead()).handoverEpoch()
            <= branch.getEpoch().epoch();
  }

  private long countUncertified() {
    return branch.getHeadHeight() - branch.getCertifiedHeight();
  }

  private boolean performsDuty(LeadingPolicy.Omission duty) {
    return !policy.omissions().contains(duty);
  }

  private void proposeUpdate() {
    if (policy.requestsLock()) {
      branch.requestLock();
    }
    List<Entry> requests = branch.takeRequests();
    List<Entry> entries = new ArrayList<>();
    if (performsDuty(LeadingPolicy.Omission.INBOUND_DELIVERIES)
        && (bulkIndex == 0 || bulkIndex == bulkCount)) {
      entries.addAll(branch.listDeliveries());
    }
    if (performsDuty(LeadingPolicy.Omission.ACKNOWLEDGEMENTS)) {
      branch
          .getState()
          .listDueAcknowledgements(Limits.MAX_UPDATE_ENTRIES)
          .forEach(source -> entries.add(new Entry.Acknowledge(source)));
    }
    if (performsDuty(LeadingPolicy.Omission.REQUESTS)) {
      entries.addAll(requests);
      if (!requests.isEmpty()
          && remainingPaddingCount == 0
          && paddedUpdateCount < MAX_PADDED_UPDATES
          && random.nextBoolean()) {
        paddedUpdateCount++;
        remainingPaddingCount = policy.paddingCount();
      }
    }
    if (random.nextInt(4) == 0) {
      entries.addAll(createOwnTransfers());
    }
    int handoverEpoch =
        performsDuty(LeadingPolicy.Omission.HANDOVER) && random.nextInt(3) == 0
            ? world.getChain().getLedger(ledger).pendingEpoch()
            : 0;
    branch.proposeUpdate(
        entries,
        performsDuty(LeadingPolicy.Omission.READS) ? branch.takeNonces() : List.of(),
        getChainHeight(),
        handoverEpoch > branch.getEpoch().epoch() ? handoverEpoch : 0);
    for (;
        canPropose() && countUncertified() < policy.depth() && fillerCount < MAX_FILLER_UPDATES;
        fillerCount++) {
      branch.proposeUpdate(List.of(), List.of(), getChainHeight(), 0);
    }
  }

  private long getChainHeight() {
    return Math.max(
        branch.getEpoch().registeredAt(), world.getChain().getHeight() - policy.chainLagBlocks());
  }

  private List<Entry> createOwnTransfers() {
    return Stream.generate(() -> signTransfer(random.nextInt(world.getLedgerCount()), 0, ""))
        .limit(random.nextInt(1, 8))
        .toList();
  }

  private Entry signTransfer(int destination, int walletIndex, String memo) {
    Address recipient = new Address(destination, World.deriveWalletKey(destination, walletIndex));
    return new Entry.Submission(
        coalition
            .getForger()
            .signRequest(
                branch.getLeader(),
                ledger,
                new Action.Transfer(recipient, 1, Long.MAX_VALUE, memo)));
  }

  private void onCertificate() {
    boolean isLast = !canPropose() && countUncertified() == 0;
    if (!hidesCertificates
        && (isLast
            || branch.getCertifiedHeight() - branch.getPublishedHeight()
                >= policy.certificateInterval())) {
      branch.publishCertificate();
    }
    if (performsDuty(LeadingPolicy.Omission.OUTBOUND_DELIVERIES)) {
      for (Execution execution :
          branch.listExecutions(deliveredHeight, branch.getCertifiedHeight())) {
        for (PeerMessage.Deliver deliver : branch.listOutboundDeliveries(execution)) {
          coalition.sendMessage(
              branch.getLeader(), coalition.getEpoch(deliver.ledger()).operator(), deliver);
        }
      }
    }
    deliveredHeight = branch.getCertifiedHeight();
    for (;
        remainingPaddingCount > 0
            && canPropose()
            && countUncertified() < Limits.MAX_UNCERTIFIED_UPDATES;
        remainingPaddingCount--) {
      branch.proposeUpdate(List.of(), List.of(), getChainHeight(), 0);
    }
    if (bulkIndex < bulkCount && canPropose() && countUncertified() == 0 && isFunded()) {
      proposeBulkUpdate();
    }
  }

  private boolean isFunded() {
    WalletState wallet =
        branch
            .getState()
            .findWallet(coalition.getForger().getWallet(branch.getLeader(), ledger).key());
    return bulkIndex > 0 || (wallet != null && wallet.balance() > bulkCount * 4L);
  }

  private void proposeBulkUpdate() {
    List<Entry> entries = new ArrayList<>();
    for (; entries.size() < Limits.MAX_UPDATE_ENTRIES && bulkIndex < bulkCount; bulkIndex++) {
      int destination =
          (ledger + 1 + bulkIndex / Limits.MAX_CHANNEL_BACKLOG) % world.getLedgerCount();
      entries.add(signTransfer(destination, UNOPENED_WALLET_INDEX, LONG_MEMO));
    }
    branch.proposeUpdate(entries, List.of(), getChainHeight(), 0);
  }

  private void startEvent(LeadingPolicy.Event event) {
    if (!coalition.isLeading(branch)
        || Objects.requireNonNull(branch.getState().getHead()).handoverEpoch()
            > branch.getEpoch().epoch()) {
      return;
    }
    world.logEvent("coalition", "ledger=" + ledger + " event=" + event);
    Audience subset = new Audience(random.nextLong(), random.nextInt(30, 100));
    switch (event) {
      case HIDE_CERTIFICATES -> hidesCertificates = true;
      case PARTIAL_UPDATE -> {
        branch.setAudience(subset::containsNode);
        proposeUpdate();
        branch.setAudience(policy.audience()::containsNode);
      }
      case PREMATURE_UPDATE ->
          coalition.repeatTask(
              EventLoop.BLOCK_MICROS / 10, () -> canPropose() && !sendPrematureUpdate(subset));
      case BULK_TRANSFERS -> {
        if (!coalition.claimBulkTransfers()) {
          return;
        }
        bulkCount = Limits.MAX_CHANNEL_BACKLOG * new int[] {1, 1, 1, 2, 7}[random.nextInt(5)];
        world.getRowPool().setCapacity(1 << 16);
        coalition.depositFunds(
            coalition.getForger().getWallet(branch.getLeader(), ledger), bulkCount * 5L);
      }
      case STOP -> isStopped = true;
      case FORK -> {
        Branch fork = branch.createFork();
        fork.setAudience(subset::containsNode);
        branch.setAudience(node -> !subset.containsNode(node));
        fork.proposeUpdate(createOwnTransfers());
        branch.proposeUpdate(createOwnTransfers());
        new CoalitionLeader(coalition, policy, fork).startLeading(List.of());
      }
      case INVALID_UPDATES -> {
        branch.proposeUpdate(createOwnTransfers());
        isStopped = true;
        hidesCertificates |= random.nextInt(4) != 0;
        world
            .getLoop()
            .scheduleTask(
                Strategy.drawMicros(random, 0.005, 0.3), () -> sendInvalidUpdates(subset));
      }
    }
  }

  /**
   * Returns whether an epoch is pending. The other participants get an update of the current one.
   */
  private boolean sendPrematureUpdate(Audience subset) {
    int pendingEpoch = world.getChain().getLedger(ledger).pendingEpoch();
    if (pendingEpoch != 0) {
      branch.setAudience(subset::containsNode);
      branch.broadcastMessage(
          new PeerMessage.Propose(ledger, branch.createChild(pendingEpoch), null));
      branch.setAudience(node -> !subset.containsNode(node));
      branch.proposeUpdate(List.of());
      isStopped = random.nextBoolean();
    }
    return pendingEpoch != 0;
  }

  private void sendInvalidUpdates(Audience subset) {
    branch.setAudience(subset::containsNode);
    Update child = branch.createChild(branch.getEpoch().epoch());
    // Input that arrives faster than a node checks signatures can starve its other work.
    long racingPeriodMicros = world.getTopology().verifyLatencyMicros() * 2 / 5;
    coalition.repeatTask(
        racingPeriodMicros >= MIN_FLOOD_PERIOD_MICROS
            ? racingPeriodMicros
            : Strategy.drawMicros(random, 0.01, 0.5),
        () -> {
          Header header =
              Records.withField(
                  child.header(),
                  "totals",
                  coalition
                      .createMutator(branch.getLeader(), random.nextLong())
                      .mutateValue(child.header().totals()));
          header =
              Records.withField(
                  header,
                  "stateRoot",
                  Hashing.hashRecord(new ReadNonce(new UUID(0, random.nextLong()))));
          branch.broadcastMessage(
              new PeerMessage.Propose(
                  ledger,
                  coalition.getForger().signUpdate(branch.getLeader(), header, child.body()),
                  null));
          return coalition.getEpoch(ledger).epoch() == branch.getEpoch().epoch();
        });
  }
}
