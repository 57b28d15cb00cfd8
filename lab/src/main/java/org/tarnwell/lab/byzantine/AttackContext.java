package org.tarnwell.lab.byzantine;

import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.replication.Node;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.message.PeerMessage;

/** What all attacks of one node share. Effects through it bypass the attacks' filters. */
final class AttackContext {
  final NodeSettings settings;
  final NodeHost host;
  final Node node;
  final SplittableRandom random;
  final Set<Behavior> behaviors = EnumSet.noneOf(Behavior.class);
  Collusion collusion = Collusion.UNRESTRICTED;
  private int operatorId = -1;

  AttackContext(NodeSettings settings, NodeHost host, Node node) {
    this.settings = settings;
    this.host = host;
    this.node = node;
    random = new SplittableRandom(settings.incarnation());
  }

  int getOperatorId() {
    if (operatorId < 0) {
      operatorId = node.getStatus().operator();
    }
    return operatorId;
  }

  long getBlockMicros() {
    return settings.network().blockIntervalMs() * 1000L;
  }

  ChainReader getChain() {
    return node.getChainReader();
  }

  boolean isEnabled(Behavior behavior) {
    return behaviors.contains(behavior);
  }

  @Nullable EpochRecord findCurrentEpoch(int ledger) {
    LedgerRecord record = getChain().findLedger(ledger);
    return record == null ? null : getChain().findEpoch(ledger, record.currentEpoch());
  }

  /** Returns the current epoch of each ledger that this node hosts. */
  List<EpochRecord> listHostedEpochs() {
    return node.getStatus().replicas().stream()
        .map(replica -> findCurrentEpoch(replica.ledger()))
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns whether behavior is enabled and this node operates ledger. */
  boolean appliesAsOperator(Behavior behavior, int ledger) {
    EpochRecord epoch = isEnabled(behavior) ? findCurrentEpoch(ledger) : null;
    return epoch != null && epoch.operator() == getOperatorId();
  }

  /** Returns the epoch if behavior is enabled and this node misbehaves as its member, else null. */
  @Nullable EpochRecord findCorruptSeat(Behavior behavior, int ledger, int epochNumber) {
    EpochRecord epoch = isEnabled(behavior) ? getChain().findEpoch(ledger, epochNumber) : null;
    return epoch != null
            && epoch.findSeat(getOperatorId()) != null
            && collusion.isCorruptSeat(epoch)
        ? epoch
        : null;
  }

  Signature signRecord(Record value) {
    return settings.signer().signRecord(value);
  }

  void sendMessage(int peer, PeerMessage message) {
    // A node that is still reading the chain does not know its id, and so has no peers.
    if (getOperatorId() >= 0 && peer != getOperatorId()) {
      host.sendMessage(peer, message);
    }
  }

  void sendToMembers(EpochRecord epoch, PeerMessage message) {
    epoch.members().forEach(seat -> sendMessage(seat.operator(), message));
  }

  /** Hides a peer's copy of a dishonest signature, which the node would take for a rollback. */
  static PeerMessage.Status removeOwnAttestation(PeerMessage.Status status) {
    return Records.withField(status, "yourAttestation", null);
  }

  UUID createId() {
    return new UUID(random.nextLong(), random.nextLong());
  }

  Hash createRandomHash() {
    byte[] bytes = new byte[Hash.LENGTH];
    random.nextBytes(bytes);
    return Hash.wrapArray(bytes);
  }
}
