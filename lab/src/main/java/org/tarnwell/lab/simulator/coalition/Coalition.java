package org.tarnwell.lab.simulator.coalition;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.Interceptor;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.lab.simulator.traffic.SimulatedAccounts;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The Byzantine nodes of a run. Each runs the production code, and all that it sends and receives
 * about a target ledger passes through here. They learn only what is sent to one of them.
 */
public final class Coalition implements Interceptor {
  /** Heartbeats and attestations are most of the traffic, so only this share becomes samples. */
  private static final int SAMPLE_RATIO = 16;

  /** Bounds the cost of a seed. After that the production code leads. */
  private static final int MAX_BRANCH_COUNT = 24;

  private final World world;
  private final FaultModel model;
  private final SimulatedAccounts accounts;
  private final List<Integer> nodes;
  private final IntPredicate isTarget;
  private final Strategy strategy;
  private final Forger forger;
  private final RecordMutator samples;
  private final RuleChain rules;
  private final ValueGenerator generator;
  private final @Nullable CoalitionVoter voter;
  private final Map<Integer, NavigableMap<Long, QuorumProof.Certificate>> certificates =
      new TreeMap<>();
  private final List<Branch> branches = new ArrayList<>();
  private final Map<Integer, Integer> viewsByLedger = new HashMap<>();
  private boolean hasSentBulk;

  public Coalition(
      World world,
      FaultModel model,
      SimulatedAccounts accounts,
      Collection<Integer> nodes,
      IntPredicate isTarget,
      Strategy strategy) {
    this.world = world;
    this.model = model;
    this.accounts = accounts;
    this.nodes = nodes.stream().sorted().toList();
    this.isTarget = isTarget;
    this.strategy = strategy;
    forger = new Forger(world, new TreeSet<>(nodes));
    samples = new RecordMutator(world.getRandom(), UnaryOperator.identity());
    rules = new RuleChain(this, strategy.rules());
    generator = new ValueGenerator(this, strategy.rules());
    voter = strategy.voting() == null ? null : new CoalitionVoter(this, strategy.voting());
  }

  public void startCoalition() {
    world.logEvent(
        "coalition",
        "nodes=%s avoidsEvidence=%b replaysCertificates=%b suspicionPeriodMicros=%d"
            .formatted(
                nodes,
                strategy.avoidsEvidence(),
                strategy.replaysCertificates(),
                strategy.suspicionPeriodMicros()));
    Stream.concat(Stream.of(strategy.voting(), strategy.leading()), strategy.rules().stream())
        .filter(Objects::nonNull)
        .forEach(policy -> world.logEvent("coalition", policy.toString()));
    for (int node : nodes) {
      model.markByzantine(node, isTarget);
      world.getNode(node).setInterceptor(this);
    }
    generator.startGenerating();
    if (strategy.suspicionPeriodMicros() > 0) {
      repeatTask(
          strategy.suspicionPeriodMicros(),
          () -> {
            generator.seekLead(drawTarget());
            return true;
          });
    }
    if (strategy.replaysCertificates()) {
      repeatTask(
          EventLoop.BLOCK_MICROS,
          () -> {
            certificates.forEach(generator::replayCertificate);
            return true;
          });
    }
  }

  public Forger getForger() {
    return forger;
  }

  /** Replaces the proposals that the production code of leader makes for ledger from now on. */
  public @Nullable Branch startBranch(int leader, int ledger) {
    Ledger state = world.getNode(leader).copyLedger(ledger);
    if (state == null) {
      return null;
    }
    Branch branch =
        new Branch(
            this, leader, world.getChain().getEpoch(ledger, state.getHeadId().epoch()), state);
    addBranch(branch);
    return branch;
  }

  /** Sends message through the strategy's rules, which spare the coalition's own nodes. */
  public void sendMessage(int sender, int recipient, PeerMessage message) {
    if (containsNode(recipient)) {
      transmitValue(sender, recipient, message);
    } else {
      rules.sendValue(sender, recipient, message);
    }
  }

  /** Runs task after each period, for as long as it returns true. */
  public void repeatTask(long periodMicros, BooleanSupplier task) {
    world
        .getLoop()
        .scheduleTask(
            periodMicros,
            () -> {
              if (task.getAsBoolean()) {
                repeatTask(periodMicros, task);
              }
            });
  }

  @Override
  public void sendOutbound(int sender, int recipient, PeerMessage message) {
    int ledger = message.ledger();
    if (!isTarget(ledger) || isSentByNonTargetMajority(sender, message)) {
      world.getNetwork().sendMessage(sender, recipient, message);
      return;
    }
    recordValue(message);
    Branch branch = findBranch(sender, ledger, recipient);
    if (message instanceof PeerMessage.Status status
        && branch != null
        && isLeading(branch)
        && status.epoch() == branch.getEpoch().epoch()) {
      sendMessage(sender, recipient, branch.rewriteHeartbeat(status));
    } else if (!isWithheld(sender, message)) {
      if (message instanceof PeerMessage.Propose propose) {
        onProposal(sender, propose.update().header().computeId());
        startLeading(sender, propose.update().header());
      }
      sendMessage(sender, recipient, message);
    }
  }

  @Override
  public @Nullable PeerMessage filterInbound(int sender, int recipient, PeerMessage message) {
    int ledger = message.ledger();
    if (!isTarget(ledger)) {
      return message;
    }
    if (!containsNode(sender)) {
      recordValue(message);
      if (rules.ignoresMessage(sender, message)) {
        return null;
      }
      generator.echoStatements(sender, message);
      if (message instanceof PeerMessage.Propose propose) {

        onProposal(sender, propose.update().header().computeId());
      }
      branches.stream()
          .filter(branch -> branch.getEpoch().ledger() == ledger && isLeading(branch))
          .toList()
          .forEach(branch -> branch.onMessage(sender, recipient, message));
    }
    Branch branch = findBranch(recipient, ledger, sender);
    return switch (message) {
      // The production code would take a signature that the coalition made for a lost disk.
      case PeerMessage.Status status -> Records.withField(status, "yourAttestation", null);
      case PeerMessage.Attest _,
          PeerMessage.Certified _,
          PeerMessage.Updates _,
          PeerMessage.Conflict _,
          PeerMessage.Invalid _
          when branch != null && isLeading(branch) ->
          null;
      default -> message;
    };
  }

  @Override
  public void submitTransaction(int sender, Transaction transaction) {
    samples.addSample(transaction);
    int ledger = findLedger(transaction);
    int chainEndpoint = world.getNetwork().getChainEndpoint();
    if (ledger >= 0 && !isTarget(ledger)) {
      transmitValue(sender, chainEndpoint, transaction);
    } else if (!(transaction instanceof Transaction.Equivocation
            || transaction instanceof Transaction.InvalidUpdate)
        && !(strategy.replaysCertificates() && transaction instanceof Transaction.Anchor)) {
      rules.sendValue(sender, chainEndpoint, transaction);
    }
  }

  @Override
  public void onCall(int node, LedgerCall call) {
    Branch branch = findBranch(node, call.ledger(), node);
    if (branch != null && isLeading(branch)) {
      branch.onCall(call.call());
    }
  }

  World getWorld() {
    return world;
  }

  boolean containsNode(int node) {
    return nodes.contains(node);
  }

  int drawNode() {
    return world.drawElement(nodes);
  }

  int drawTarget() {
    return world.drawElement(
        IntStream.range(0, world.getLedgerCount()).filter(isTarget).boxed().toList());
  }

  EpochRecord getEpoch(int ledger) {
    return world.getChain().getCurrentEpoch(ledger);
  }

  List<Integer> listAccomplices(EpochRecord epoch) {
    return epoch.listMembers().stream().filter(this::containsNode).toList();
  }

  RecordMutator createMutator(int signer, long seed) {
    return createMutator(signer, seed, UnaryOperator.identity());
  }

  /** Returns a mutator that passes each changed record through adapt, and then signs it. */
  RecordMutator createMutator(int signer, long seed, UnaryOperator<Object> adapt) {
    return samples.createMutator(
        seed,
        record -> {
          Object adapted = adapt.apply(record);
          return strategy.avoidsEvidence() || canCertifyOutsideTargets(adapted)
              ? forger.renewWithoutEvidence(signer, adapted)
              : forger.renewSignature(signer, adapted);
        });
  }

  /**
   * Returns whether record attests an update of a non-target ledger, in an epoch whose majority is
   * in the coalition. {@link FaultModel} counts those seats as honest, so they must not sign it.
   */
  private boolean canCertifyOutsideTargets(Object record) {
    UpdateId id =
        switch (record) {
          case SignedAttestation signed -> signed.attestation().update();
          case PeerMessage.DirectPrevote prevote -> prevote.update();
          case QuorumProof proof -> proof.header().computeId();
          default -> null;
        };
    if (id == null || isTarget(id.ledger())) {
      return false;
    }
    EpochRecord epoch = world.getChain().getReader().findEpoch(id.ledger(), id.epoch());
    return epoch != null && listAccomplices(epoch).size() >= epoch.getThresholds().majority();
  }

  /**
   * Returns whether message is a notice or delivery from a member of a non-target source whose
   * majority is in the coalition. {@link FaultModel} counts those seats as honest, and P2 needs
   * their messages, although these name the destination as their ledger.
   */
  private boolean isSentByNonTargetMajority(int sender, PeerMessage message) {
    int source =
        switch (message) {
          case PeerMessage.ChannelNotice notice -> notice.source();
          case PeerMessage.Deliver deliver -> deliver.delivery().getSource();
          default -> -1;
        };
    if (source < 0 || isTarget(source)) {
      return false;
    }
    EpochRecord epoch = getEpoch(source);
    List<Integer> accomplices = listAccomplices(epoch);
    return accomplices.contains(sender) && accomplices.size() >= epoch.getThresholds().majority();
  }

  void depositFunds(Address wallet, long amount) {
    accounts.depositFunds(wallet, amount);
  }

  void addBranch(Branch branch) {
    branches.add(branch);
  }

  /** Returns whether the epoch of branch is open, and no other node has proposed in it since. */
  public boolean isLeading(Branch branch) {
    return !branch.isDeposed()
        && getEpoch(branch.getEpoch().ledger()).epoch() <= branch.getEpoch().epoch();
  }

  /** Returns the view that the coalition last heard of on ledger. */
  int getView(int ledger) {
    return viewsByLedger.getOrDefault(ledger, 0);
  }

  /** Returns true once. A bulk in each view would make the cost of a run unbounded. */
  boolean claimBulkTransfers() {
    boolean isFirst = !hasSentBulk;
    hasSentBulk = true;
    return isFirst;
  }

  void onProposal(int proposer, UpdateId id) {
    for (Branch branch : branches) {
      if (branch.getEpoch().ledger() == id.ledger() && branch.getLeader() != proposer) {
        branch.markDeposed();
      }
    }
    if (voter != null) {
      voter.onProposal(proposer, id);
    }
  }

  void recordCertificate(QuorumProof.Certificate certificate) {
    certificates
        .computeIfAbsent(certificate.header().ledger(), _ -> new TreeMap<>())
        .put(certificate.header().height(), certificate);
  }

  public QuorumProof.@Nullable Certificate findNewestCertificate(int ledger) {
    NavigableMap<Long, QuorumProof.Certificate> held = certificates.get(ledger);
    return held == null ? null : held.lastEntry().getValue();
  }

  /** Sends value past the rules, unless the wire cannot carry it. */
  void transmitValue(int sender, int recipient, Object value) {
    if (sender == recipient || model.isTerminated(sender)) {
      return;
    }
    if (value instanceof Transaction transaction) {
      Transaction decoded = copyThroughWire(Transaction.class, transaction);
      if (decoded != null) {
        world.getChain().submitFromNode(sender, decoded);
      }
    } else {
      PeerMessage decoded = copyThroughWire(PeerMessage.class, (PeerMessage) value);
      if (decoded != null) {
        world.getNetwork().sendForgedMessage(sender, recipient, decoded);
      }
    }
  }

  private static <T> @Nullable T copyThroughWire(Class<T> type, T value) {
    try {
      byte[] bytes = Encoding.encodeValue(type, value);
      return bytes.length > Limits.MAX_PEER_FRAME_BYTES ? null : Encoding.decodeValue(type, bytes);
    } catch (IllegalArgumentException | MalformedException refusedByCodec) {
      return null;
    }
  }

  private boolean isTarget(int ledger) {
    return ledger >= 0 && ledger < world.getLedgerCount() && isTarget.test(ledger);
  }

  /** Returns the value of the first component called ledger at any depth, or -1. */
  private static int findLedger(Transaction transaction) {
    List<Integer> ledgers = new ArrayList<>();
    Records.replaceRecords(
        transaction,
        record -> Records.findIndex(record, "ledger") >= 0,
        record -> {
          ledgers.add((Integer) Records.readFields(record)[Records.findIndex(record, "ledger")]);
          return record;
        });
    return ledgers.isEmpty() ? -1 : ledgers.getFirst();
  }

  /** Returns the newest branch of leader on ledger, preferably one that peer is shown. */
  private @Nullable Branch findBranch(int leader, int ledger, int peer) {
    Branch found = null;
    for (Branch branch : branches) {
      if (branch.getLeader() == leader
          && branch.getEpoch().ledger() == ledger
          && (found == null
              || found.getEpoch().epoch() < branch.getEpoch().epoch()
              || found.isDeposed()
              || branch.hasRecipient(peer))) {
        found = branch;
      }
    }
    return found;
  }

  /**
   * Returns whether a branch or the voting policy replaces message, or it exposes an accomplice.
   */
  private boolean isWithheld(int sender, PeerMessage message) {
    return switch (message) {
      case PeerMessage.Propose propose -> isReplaced(sender, propose.update().header());
      case PeerMessage.Updates updates ->
          updates.updates().stream().anyMatch(update -> isReplaced(sender, update.header()));
      case PeerMessage.Attest attest ->
          voter != null
              || attest.attestation().signer() != sender
              || hasBranch(sender, attest.attestation().attestation().update());
      case PeerMessage.Certified certified ->
          voter != null && certified.proof() instanceof QuorumProof.Lock;
      case PeerMessage.Conflict _, PeerMessage.Invalid _ -> true;
      default -> false;
    };
  }

  private boolean isReplaced(int sender, Header header) {
    return branches.stream()
        .anyMatch(
            branch ->
                branch.getLeader() == sender
                    && branch.getEpoch().ledger() == header.ledger()
                    && branch.replacesHeader(header));
  }

  private boolean hasBranch(int leader, UpdateId id) {
    Branch branch = findBranch(leader, id.ledger(), leader);
    return branch != null && branch.getEpoch().epoch() >= id.epoch() && !branch.isDeposed();
  }

  private void startLeading(int leader, Header header) {
    LeadingPolicy policy = strategy.leading();
    if (policy == null || header.handoverEpoch() != 0) {
      return;
    }
    world
        .getLoop()
        .scheduleTask(
            0,
            () -> {
              Branch branch =
                  hasBranch(leader, header.computeId()) || branches.size() >= MAX_BRANCH_COUNT
                      ? null
                      : startBranch(leader, header.ledger());
              if (branch != null) {
                world.logEvent(
                    "coalition", "leader=" + leader + " head=" + branch.getState().getHeadId());
                branch.setAudience(policy.audience()::containsNode);
                branch.setClockOffsetMillis(policy.clockOffsetMillis());
                new CoalitionLeader(this, policy, branch).startLeading(policy.events());
              }
            });
  }

  private void recordValue(PeerMessage message) {
    switch (message) {
      case PeerMessage.Certified(int _, QuorumProof.Certificate certificate) ->
          recordCertificate(certificate);
      case PeerMessage.Propose propose when propose.certificate() != null ->
          recordCertificate(propose.certificate());
      case PeerMessage.Status status when status.epoch() == getEpoch(status.ledger()).epoch() ->
          // The coalition also hears its own forged views, which may be negative or overflow.
          viewsByLedger.put(status.ledger(), Math.clamp(status.view(), 0, Integer.MAX_VALUE / 2));
      default -> {}
    }
    boolean isFrequent =
        message instanceof PeerMessage.Status
            || message instanceof PeerMessage.Attest
            || message instanceof PeerMessage.Echo
            || message instanceof PeerMessage.Locked
            || message instanceof PeerMessage.Beacon;
    if (!isFrequent || world.getRandom().nextInt(SAMPLE_RATIO) == 0) {
      samples.addSample(message);
    }
  }
}
