package org.tarnwell.lab.simulator.coalition;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A history that a coalition node proposes within one epoch, in place of its production code. It
 * completes certificates with the accomplices' keys, and sends nothing that it is not told to.
 */
public final class Branch {
  private final Coalition coalition;
  private final int leader;
  private final EpochRecord epoch;
  private final Ledger state;
  private final long startHeight;
  private final NavigableMap<Long, Execution> executions = new TreeMap<>();
  private final Map<Attestation, SortedMap<Integer, Signature>> signatures = new HashMap<>();
  private final Deque<SignedRequest> requests = new ArrayDeque<>();
  private final Set<ReadNonce> nonces = new LinkedHashSet<>();
  private final Map<Integer, Entry.Delivery> deliveriesBySource = new TreeMap<>();
  private IntPredicate audience = _ -> true;
  private long clockOffsetMillis;
  private long replacedThroughHeight = Long.MAX_VALUE;
  private Runnable certificateListener = () -> {};
  private QuorumProof.@Nullable Certificate certificate;
  private QuorumProof.@Nullable Certificate publishedCertificate;

  Branch(Coalition coalition, int leader, EpochRecord epoch, Ledger state) {
    this.coalition = coalition;
    this.leader = leader;
    this.epoch = epoch;
    this.state = state;
    startHeight = state.getHeadId().height();
    certificate = coalition.findNewestCertificate(epoch.ledger());
    publishedCertificate = certificate;
  }

  public int getLeader() {
    return leader;
  }

  public EpochRecord getEpoch() {
    return epoch;
  }

  public Ledger getState() {
    return state;
  }

  public long getHeadHeight() {
    return state.getHeadId().height();
  }

  public QuorumProof.@Nullable Certificate findCertificate() {
    return certificate;
  }

  public long getCertifiedHeight() {
    return certificate == null ? startHeight : certificate.header().height();
  }

  long getPublishedHeight() {
    return publishedCertificate == null ? 0 : publishedCertificate.header().height();
  }

  public void setAudience(IntPredicate newAudience) {
    audience = newAudience;
  }

  void setClockOffsetMillis(long offsetMillis) {
    clockOffsetMillis = offsetMillis;
  }

  /**
   * Ends the branch, because another participant leads. Later updates are the production code's.
   */
  void markDeposed() {
    replacedThroughHeight =
        Math.min(
            replacedThroughHeight,
            Math.max(getHeadHeight(), startHeight + Limits.MAX_UNCERTIFIED_UPDATES));
  }

  boolean isDeposed() {
    return replacedThroughHeight != Long.MAX_VALUE;
  }

  /** Sets what runs, as an event of its own, after each higher certificate. */
  public void setCertificateListener(Runnable listener) {
    certificateListener = listener;
  }

  boolean hasRecipient(int node) {
    return coalition.containsNode(node) || audience.test(node);
  }

  /**
   * Returns whether header is one that the leader's production code made after the branch began.
   */
  boolean replacesHeader(Header header) {
    Execution own = executions.get(header.height());
    return header.epoch() == epoch.epoch()
        && header.height() > startHeight
        && header.height() <= replacedThroughHeight
        && (own == null || !own.header().equals(header));
  }

  /** Returns a second branch from the same head. */
  public Branch createFork() {
    Branch fork = new Branch(coalition, leader, epoch, copyState());
    coalition.addBranch(fork);
    return fork;
  }

  /** Removes and returns the requests that wallets and members have sent to the leader. */
  public List<Entry> takeRequests() {
    List<Entry> entries = requests.stream().<Entry>map(Entry.Submission::new).toList();
    requests.clear();
    return entries;
  }

  public List<ReadNonce> takeNonces() {
    List<ReadNonce> taken = nonces.stream().limit(Limits.MAX_UPDATE_ENTRIES).toList();
    taken.forEach(nonces::remove);
    return taken;
  }

  /** Returns the longest delivery of each source, from its next unprocessed message on. */
  public List<Entry> listDeliveries() {
    List<Entry> entries = new ArrayList<>();
    deliveriesBySource.forEach(
        (source, delivery) -> {
          long cursor = state.getInboundSequence(source);
          List<ChannelMessage> messages =
              delivery.messages().stream().filter(message -> message.sequence() > cursor).toList();
          if (!messages.isEmpty()) {
            entries.add(new Entry.Delivery(messages, delivery.proof()));
          }
        });
    return entries;
  }

  public Execution proposeUpdate(List<Entry> entries) {
    return proposeUpdate(entries, List.of(), coalition.getWorld().getChain().getHeight(), 0);
  }

  /** Proposes a valid update with those of entries that apply. */
  public Execution proposeUpdate(
      List<Entry> entries, List<ReadNonce> readNonces, long chainHeight, int handoverEpoch) {
    UpdateBuilder builder =
        beginUpdate(state, epoch.epoch(), Math.max(chainHeight, state.getChainHeight()));
    entries.forEach(builder::addEntry);
    Execution execution = builder.finishUpdate(readNonces, handoverEpoch);
    executions.put(execution.id().height(), execution);
    broadcastMessage(new PeerMessage.Propose(epoch.ledger(), signUpdate(execution), null));
    broadcastAsAccomplices(new PeerMessage.Echo(epoch.ledger(), execution.id()));
    broadcastAsAccomplices(
        new PeerMessage.Locked(epoch.ledger(), epoch.epoch(), execution.id().height()));
    coalition.onProposal(leader, execution.id());
    return execution;
  }

  /** Returns a valid, empty child of the head in childEpoch, and leaves the head unchanged. */
  public Update createChild(int childEpoch) {

    return signUpdate(
        beginUpdate(copyState(), childEpoch, coalition.getWorld().getChain().getHeight())
            .finishUpdate(List.of(), 0));
  }

  public void requestLock() {
    broadcastMessage(
        new PeerMessage.RequestLock(epoch.ledger(), epoch.epoch(), Long.MAX_VALUE / 2));
  }

  public void publishCertificate() {
    if (certificate != null) {
      publishedCertificate = certificate;
      broadcastMessage(new PeerMessage.Certified(epoch.ledger(), certificate));
    }
  }

  /** Returns the proof of a result of a certified execution, under the newest certificate. */
  public ResultProof createProof(Execution execution, int resultIndex) {
    return new ResultProof(
        execution.results().get(resultIndex),
        execution.resultsTree().getPath(resultIndex),
        new HeaderProof(
            executions.subMap(execution.id().height(), getCertifiedHeight()).values().stream()
                .map(Execution::header)
                .toList(),
            Objects.requireNonNull(certificate)));
  }

  /** Returns the unacknowledged messages of each channel that a certified execution extended. */
  public List<PeerMessage.Deliver> listOutboundDeliveries(Execution execution) {
    List<PeerMessage.Deliver> deliveries = new ArrayList<>();
    for (int index = 0; index < execution.results().size(); index++) {
      if (execution.results().get(index) instanceof Result.ChannelHead head
          && state.getAcknowledgedSequence(head.destination()) < head.sequence()) {
        List<ChannelMessage> messages =
            state.listOutbound(
                head.destination(),
                state.getAcknowledgedSequence(head.destination()),
                head.sequence());
        deliveries.add(
            new PeerMessage.Deliver(
                head.destination(), new Entry.Delivery(messages, createProof(execution, index))));
      }
    }
    return deliveries;
  }

  Collection<Execution> listExecutions(long afterHeight, long throughHeight) {
    return executions.subMap(afterHeight, false, throughHeight, true).values();
  }

  public void broadcastMessage(PeerMessage message) {
    coalition.getWorld().getChain().listParticipants(epoch.ledger()).stream()
        .filter(this::hasRecipient)
        .forEach(recipient -> coalition.sendMessage(leader, recipient, message));
  }

  private void broadcastAsAccomplices(PeerMessage message) {
    for (int accomplice : coalition.listAccomplices(epoch)) {
      epoch.listMembers().stream()
          .filter(audience::test)
          .forEach(recipient -> coalition.sendMessage(accomplice, recipient, message));
    }
  }

  /** Makes a heartbeat of the leader's production code describe this branch. */
  PeerMessage.Status rewriteHeartbeat(PeerMessage.Status status) {
    return Records.withField(
        Records.withField(status, "head", state.getHeadId()),
        "certifiedHeight",
        getPublishedHeight());
  }

  void onCall(Call call) {
    if (call instanceof Call.Submit submit) {
      requests.add(submit.request());
    } else if (call instanceof Call.Read read && read.nonce() != null) {
      nonces.add(new ReadNonce(read.nonce()));
    }
  }

  /** Handles a message from an honest node to any node of the coalition. */
  void onMessage(int sender, int recipient, PeerMessage message) {
    switch (message) {
      case PeerMessage.Attest attest -> recordAttestation(attest.attestation());
      case PeerMessage.Certified(int _, QuorumProof.Certificate received) ->
          recordCertificate(received);
      case PeerMessage.Forward forward -> {
        requests.addAll(forward.requests());
        nonces.addAll(forward.nonces());
      }
      case PeerMessage.Deliver deliver ->
          deliveriesBySource.put(deliver.delivery().getSource(), deliver.delivery());
      case PeerMessage.FetchUpdates fetch
          when recipient == leader && fetch.fromHeight() > startHeight && hasRecipient(sender) ->
          coalition.sendMessage(
              leader,
              sender,
              new PeerMessage.Updates(
                  epoch.ledger(),
                  executions.tailMap(fetch.fromHeight()).values().stream()
                      .limit(Limits.MAX_UNCERTIFIED_UPDATES)
                      .map(this::signUpdate)
                      .toList(),
                  publishedCertificate));
      default -> {}
    }
  }

  private void recordAttestation(SignedAttestation signed) {
    Attestation.Kind kind = signed.attestation().kind();
    UpdateId id = signed.attestation().update();
    Execution execution = executions.get(id.height());
    if (execution == null
        || !execution.id().equals(id)
        || id.height() <= getCertifiedHeight()
        || (kind != Attestation.Kind.COSIGN && kind != Attestation.Kind.PREVOTE)) {
      return;
    }
    SortedMap<Integer, Signature> bySigner =
        signatures.computeIfAbsent(signed.attestation(), _ -> new TreeMap<>());
    if (bySigner.isEmpty()) {
      coalition
          .listAccomplices(epoch)
          .forEach(
              member ->
                  bySigner.put(
                      member, coalition.getForger().signAttestation(member, kind, id).signature()));
    }
    bySigner.put(signed.signer(), signed.signature());
    int requiredCount =
        kind == Attestation.Kind.PREVOTE
            ? epoch.members().size()
            : epoch.getThresholds().majority();
    if (bySigner.size() >= requiredCount) {
      signatures.remove(signed.attestation());
      recordCertificate(
          new QuorumProof.Certificate(
              execution.header(),
              bySigner.entrySet().stream()
                  .limit(requiredCount)
                  .map(entry -> new NodeSignature(entry.getKey(), entry.getValue()))
                  .toList()));
    }
  }

  private void recordCertificate(QuorumProof.Certificate received) {
    Header header = received.header();
    if (header.epoch() == epoch.epoch()
        && header.height() > getCertifiedHeight()
        && !replacesHeader(header)) {
      certificate = received;
      coalition.recordCertificate(received);
      coalition.getWorld().getLoop().scheduleTask(0, () -> certificateListener.run());
    }
  }

  private UpdateBuilder beginUpdate(Ledger parent, int updateEpoch, long chainHeight) {
    World world = coalition.getWorld();
    Hash salt = Hashing.hashRecord(new ReadNonce(new UUID(0, world.getRandom().nextLong())));
    return parent.beginUpdate(
        updateEpoch,
        chainHeight,
        world.getEpochMillis() + clockOffsetMillis,
        salt,
        world.getChain());
  }

  private Update signUpdate(Execution execution) {
    return coalition.getForger().signUpdate(leader, execution.header(), execution.body());
  }

  private Ledger copyState() {
    return Ledger.restoreLedger(Objects.requireNonNull(state.getHead()), state.createSnapshot());
  }
}
