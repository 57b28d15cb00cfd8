package org.tarnwell.replication.context;

import java.util.Collection;
import java.util.List;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Takeover;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.chain.ChainView;
import org.tarnwell.replication.chain.TransactionSubmitter;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;

/**
 * What the replicas of one node share.
 *
 * @param self the node's operator id
 * @param receiver the node's own handler of peer messages
 * @param lostStateHeight epochs registered at or below this chain height predate the node's disk
 */
public record NodeContext(
    NodeSettings settings,
    Store store,
    NodeHost host,
    ChainView chain,
    TransactionSubmitter submitter,
    MacKeys macKeys,
    LeaderDirectory leaders,
    CatchUpPacer catchUpPacer,
    NetworkClock clock,
    int self,
    long startedAtMicros,
    long startChainHeight,
    BiConsumer<Integer, PeerMessage> receiver,
    long lostStateHeight) {
  public static final int TICKS_PER_BLOCK = 10;

  /** The failover timer fires this many times per failover timeout. */
  public static final int POLLS_PER_TIMEOUT = 4;

  public NodeContext withHost(NodeHost next) {
    return new NodeContext(
        settings,
        store,
        next,
        chain,
        submitter,
        macKeys,
        leaders,
        catchUpPacer,
        clock,
        self,
        startedAtMicros,
        startChainHeight,
        receiver,
        lostStateHeight);
  }

  public long getTimeMicros() {
    return host.getTimeMicros();
  }

  public Timeouts getTimeouts() {
    return Timeouts.createTimeouts(settings);
  }

  public long getBlockMicros() {
    return settings.network().blockIntervalMs() * 1000L;
  }

  public long getTickMicros() {
    return getBlockMicros() / TICKS_PER_BLOCK;
  }

  public Signature signRecord(Record value) {
    return settings.signer().signRecord(value);
  }

  /** Returns whether a registered operator signed value. */
  public boolean verifySignature(int signer, Record value, Signature signature) {
    OperatorRecord operator = chain.findOperator(signer);
    return operator != null
        && settings.verifier().verifySignature(operator.key(), value, signature);
  }

  public boolean verifyAttestation(SignedAttestation signed) {
    return verifySignature(signed.signer(), signed.attestation(), signed.signature());
  }

  /** Returns the proposal of the first of candidates that signed header, or null. */
  public @Nullable SignedAttestation findProposal(
      Header header, Signature signature, List<Integer> candidates) {
    UpdateId id = header.computeId();
    for (int candidate : candidates) {
      SignedAttestation proposal = SignedAttestation.createProposal(id, candidate, signature);
      if (verifyAttestation(proposal)) {
        return proposal;
      }
    }
    return null;
  }

  /** Returns whether proof is valid for its epoch as the chain shows it now. */
  public boolean verifyProof(QuorumProof proof) {
    EpochRecord epoch = chain.findEpoch(proof.header().ledger(), proof.header().epoch());
    return epoch != null && QuorumChecks.isValid(proof, epoch, settings.verifier());
  }

  /** Sends message to peer. That may be this node, which can serve both ends of a channel. */
  public void sendMessage(int peer, PeerMessage message) {
    if (peer == self) {
      host.scheduleTask(0, () -> receiver.accept(self, message));
    } else {
      host.sendMessage(peer, message);
    }
  }

  /** Sends message once all earlier writes are durable. */
  public void sendAfterSync(int peer, PeerMessage message) {
    host.syncStore(() -> sendMessage(peer, message));
  }

  /** Sends message to each of peers but this node. */
  public void broadcastMessage(Collection<Integer> peers, PeerMessage message) {
    for (int peer : peers) {
      if (peer != self) {
        host.sendMessage(peer, message);
      }
    }
  }

  /**
   * Returns the problem that names a ledger's leader, as far as this node knows it. Only the chain
   * can deny a ledger, because a node may lag without knowing it.
   */
  public Answer.Problem createRedirect(int ledger) {
    return chain.findLedger(ledger) == null
        ? Answer.Problem.createProblem(
            ProblemCode.UNAVAILABLE,
            "ledger=" + ledger + " is not in the blocks that this node has read")
        : createRedirect(ledger, leaders.getLeader(ledger));
  }

  public Answer.Problem createRedirect(int ledger, int leader) {
    OperatorRecord record = chain.findOperator(leader);
    return record == null || leader == self
        ? Answer.Problem.createProblem(
            ProblemCode.UNAVAILABLE, "ledger=" + ledger + " is changing its leader")
        : new Answer.Problem(
            ProblemCode.NOT_OPERATOR,
            "ledger=" + ledger + " is led by operator=" + leader,
            record.apiUrl());
  }

  /** Submits certificate if its epoch has an open report window that holds nothing as high. */
  public void submitToReportWindow(Certificate certificate) {
    LedgerRecord ledger = chain.findLedger(certificate.header().ledger());
    Takeover takeover = ledger == null ? null : ledger.takeover();
    if (ledger != null
        && takeover != null
        && takeover.outcome() == null
        && ledger.currentEpoch() == certificate.header().epoch()
        && certificate.header().height() > takeover.highestHeight()) {
      host.submitTransaction(new Transaction.AddCertificate(certificate));
    }
  }
}
