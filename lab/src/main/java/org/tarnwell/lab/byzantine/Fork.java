package org.tarnwell.lab.byzantine;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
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
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A second history that branches from the operator's head. It spends the operator's wallet, and
 * whatever part of it gets certified is delivered to another ledger and withdrawn on the chain.
 */
final class Fork {
  private static final int MAX_UPDATES = Limits.MAX_UNCERTIFIED_UPDATES;
  private static final long SPENT_AMOUNT = 1000;

  private record Branch(
      Execution execution,
      Update update,
      Map<Attestation.Kind, Map<Integer, Signature>> signatures) {}

  private final AttackContext context;
  private final Behavior behavior;
  private final EpochRecord epoch;
  private final Ledger state;
  private final long branchHeight;
  private final Set<Integer> originalRecipients = new HashSet<>();
  private final Set<Integer> forkRecipients = new HashSet<>();
  private final List<Branch> branches = new ArrayList<>();
  private boolean recipientsAssigned;

  /** The hash of the node's newest proposal past the branch, or at first of the fork's parent. */
  private Hash lastOriginalHash;

  Fork(AttackContext context, Behavior behavior, EpochRecord epoch, Ledger state) {
    this.context = context;
    this.behavior = behavior;
    this.epoch = epoch;
    this.state = state;
    branchHeight = state.getHeadId().height();
    lastOriginalHash = state.getHeadId().hash();
  }

  EpochRecord getEpoch() {
    return epoch;
  }

  boolean isPastBranch(Header header) {
    return header.epoch() == epoch.epoch() && header.height() > branchHeight;
  }

  /**
   * Returns whether this node's proposal header neither repeats nor extends lastOriginalHash,
   * because the ledger has continued under another leader.
   */
  boolean isOutdated(Header header) {
    return isPastBranch(header)
        && !header.parent().equals(lastOriginalHash)
        && !header.computeId().hash().equals(lastOriginalHash);
  }

  boolean showsOriginalTo(int member) {
    assignRecipients();
    return originalRecipients.contains(member);
  }

  boolean showsForkTo(int member) {
    assignRecipients();
    return forkRecipients.contains(member);
  }

  /** Returns the fork's update at the position of original, or null past the fork's end. */
  @Nullable Update getCounterpart(Update original) {
    lastOriginalHash = original.header().computeId().hash();
    long index = original.header().height() - branchHeight - 1;
    if (index == branches.size()
        && index < (behavior == Behavior.INFLATE_BALANCE ? 1 : MAX_UPDATES)) {
      branches.add(createBranch(original));
    }
    return index < branches.size() ? branches.get((int) index).update() : null;
  }

  /** Returns whether attestation concerns the fork, and so must be hidden from the honest node. */
  boolean collectAttestation(SignedAttestation signed) {
    for (Branch branch : branches) {
      if (branch.update().header().computeId().equals(signed.attestation().update())) {
        Attestation.Kind kind = signed.attestation().kind();
        Map<Integer, Signature> signatures =
            branch.signatures().computeIfAbsent(kind, _ -> new TreeMap<>());
        int requiredCount =
            kind == Attestation.Kind.PREVOTE
                ? epoch.members().size()
                : epoch.getThresholds().majority();
        if (kind != Attestation.Kind.VOTE
            && signatures.put(signed.signer(), signed.signature()) == null
            && signatures.size() == requiredCount) {
          spendBranch(branch, signatures);
        }
        return true;
      }
    }
    return false;
  }

  SignedRequest signWithdrawal() {
    return signRequest(getOwnKey(), new Action.Withdraw(getOwnKey(), SPENT_AMOUNT));
  }

  private void assignRecipients() {
    if (recipientsAssigned) {
      return;
    }
    recipientsAssigned = true;
    List<Integer> honestMembers = new ArrayList<>();
    for (Seat seat : epoch.members()) {
      if (behavior != Behavior.EQUIVOCATE) {
        forkRecipients.add(seat.operator());
      } else if (context.collusion.isAccomplice(epoch, seat.operator())) {
        forkRecipients.add(seat.operator());
        originalRecipients.add(seat.operator());
      } else {
        honestMembers.add(seat.operator());
      }
    }
    if (!honestMembers.isEmpty()) {
      Collections.shuffle(honestMembers, context.random);
      int splitIndex = context.random.nextInt(1, Math.max(2, honestMembers.size()));
      forkRecipients.addAll(honestMembers.subList(0, splitIndex));
      originalRecipients.addAll(honestMembers.subList(splitIndex, honestMembers.size()));
    }
  }

  private Branch createBranch(Update original) {
    UpdateBuilder builder =
        state.beginUpdate(
            epoch.epoch(),
            original.header().chainHeight(),
            original.header().timeMillis(),
            original.body().salt(),
            context.getChain());
    if (behavior == Behavior.FORGE_TRANSFER && branches.isEmpty()) {
      // The forgery follows valid requests. Its signature selects the members that check it.
      for (int count = context.random.nextInt(epoch.members().size()); count > 0; count--) {
        builder.addEntry(new Entry.Submission(signWithdrawal()));
      }
      builder.addEntry(new Entry.Submission(forgeTransfer(original)));
    } else {
      EpochRecord destination = context.findCurrentEpoch(epoch.ledger() == 0 ? 1 : 0);
      if (destination != null) {
        Address recipient = new Address(destination.ledger(), destination.operatorKey());
        builder.addEntry(
            new Entry.Submission(
                signRequest(
                    getOwnKey(),
                    new Action.Transfer(recipient, SPENT_AMOUNT, Long.MAX_VALUE, ""))));
      }
      builder.addEntry(new Entry.Submission(signWithdrawal()));
    }
    Execution execution = builder.finishUpdate(List.of(new ReadNonce(context.createId())), 0);
    Header header =
        behavior == Behavior.INFLATE_BALANCE
            ? inflateBalances(execution.header())
            : execution.header();
    Signature signature =
        context.signRecord(new Attestation(Attestation.Kind.PROPOSE, header.computeId()));
    return new Branch(execution, new Update(header, signature, execution.body()), new TreeMap<>());
  }

  /** Debits a wallet that original names, under a signature that is not that wallet's. */
  private SignedRequest forgeTransfer(Update original) {
    PublicKey victim =
        original.body().entries().stream()
            .filter(Entry.Submission.class::isInstance)
            .map(entry -> ((Entry.Submission) entry).request().request().wallet().key())
            .findFirst()
            .orElse(getOwnKey());
    Request request = signRequest(victim, new Action.Withdraw(getOwnKey(), 1)).request();
    return new SignedRequest(request, context.signRecord(new ReadNonce(request.id())));
  }

  private Header inflateBalances(Header header) {
    Totals totals = header.totals();
    return new Header(
        header.ledger(),
        header.epoch(),
        header.height(),
        header.parent(),
        header.chainHeight(),
        header.bodyHash(),
        header.resultsRoot(),
        context.createRandomHash(),
        header.readsRoot(),
        new Totals(
            totals.balances() + SPENT_AMOUNT,
            totals.pendingOutbound(),
            totals.reserves(),
            totals.netPosition(),
            totals.paidToPool(),
            totals.drawnFromPool(),
            totals.withdrawn()),
        0,
        header.timeMillis());
  }

  private void spendBranch(Branch branch, Map<Integer, Signature> signatures) {
    QuorumProof.Certificate certificate =
        new QuorumProof.Certificate(
            branch.update().header(),
            signatures.entrySet().stream()
                .map(entry -> new NodeSignature(entry.getKey(), entry.getValue()))
                .toList());
    context.host.logEvent(
        "fork_certified", epoch.ledger(), "height=" + certificate.header().height());
    List<Result> results = branch.execution().results();
    for (int index = 0; index < results.size(); index++) {
      ResultProof proof =
          new ResultProof(
              results.get(index),
              branch.execution().resultsTree().getPath(index),
              new HeaderProof(List.of(), certificate));
      if (proof.result() instanceof Result.ChannelHead head) {
        deliverMessages(head, proof);
      } else if (proof.result() instanceof Result.WalletEntry entry
          && entry.type() == EntryType.WITHDRAWAL) {
        // A withdrawal shows the certificate to the chain, so a hiding operator delays it.
        long delayMicros = context.collusion.hidesEvidence() ? 4 * context.getBlockMicros() : 0;
        context.host.scheduleTask(
            delayMicros, () -> context.host.submitTransaction(new Transaction.Withdrawal(proof)));
      }
    }
  }

  private void deliverMessages(Result.ChannelHead head, ResultProof proof) {
    EpochRecord destination = context.findCurrentEpoch(head.destination());
    List<ChannelMessage> messages =
        state.listOutbound(
            head.destination(), state.getAcknowledgedSequence(head.destination()), head.sequence());
    if (destination != null && !messages.isEmpty()) {
      context.sendMessage(
          destination.operator(),
          new PeerMessage.Deliver(head.destination(), new Entry.Delivery(messages, proof)));
    }
  }

  private SignedRequest signRequest(PublicKey wallet, Action action) {
    long expiry = context.getChain().getHeight() + Limits.MAX_EXPIRY_BLOCKS / 2;
    Request request =
        new Request(new Address(epoch.ledger(), wallet), context.createId(), expiry, action);
    return new SignedRequest(request, context.signRecord(request));
  }

  private PublicKey getOwnKey() {
    return context.settings.signer().getPublicKey();
  }
}
