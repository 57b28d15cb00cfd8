package org.tarnwell.ledger;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.EncodedBody;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** An operator's ledger and a member's replica, which executes every update and must agree. */
final class TestLedger {
  static final Signature NO_SIGNATURE = Signature.wrapArray(new byte[Signature.LENGTH]);

  final int id;
  final TestChain chain;
  final List<Update> updates = new ArrayList<>();
  final List<Result> results = new ArrayList<>();

  /** Every provable channel head, oldest first, by destination. */
  final Map<Integer, List<ResultProof>> headProofs = new HashMap<>();

  // By peer and sequence.
  final Map<Integer, Map<Long, ChannelMessage>> sentMessages = new HashMap<>();
  final Map<Integer, Map<Long, ChannelMessage>> receivedMessages = new HashMap<>();

  /** By peer. As in a replica, a plan outlasts the updates of the peer that served it. */
  final Map<Integer, RepairPlan> repairPlans = new HashMap<>();

  Ledger operator;
  Ledger member;
  long clockMillis = 1_000_000;
  Hash salt = Hashing.hashBytes(new byte[1]);

  /** Below 4, makes the operator propose as the release with that format did. */
  int format = LedgerState.NEWEST_FORMAT;

  private long requestCount;

  TestLedger(int id, TestChain chain, int walletCount, long balance, long liquidity) {
    this(id, chain, walletCount, balance, liquidity, null);
  }

  TestLedger(
      int id,
      TestChain chain,
      int walletCount,
      long balance,
      long liquidity,
      @Nullable PublicKey recoveryKey) {
    this.id = id;
    this.chain = chain;
    operator = Ledger.createEmpty(id);
    member = Ledger.createEmpty(id);
    member.setWorkers(new ParallelWorkers(4, 1));
    chain.addLedger(id, walletCount * balance, liquidity);
    List<Entry.OpeningBalance> wallets =
        IntStream.range(0, walletCount)
            .mapToObj(index -> new Entry.OpeningBalance(getAddress(index).key(), balance))
            .toList();
    for (Update update : GenesisUpdates.createUpdates(id, wallets, null, recoveryKey)) {
      operator.executeUpdate(update, chain);
      member.executeUpdate(update, chain);
      updates.add(update);
    }
  }

  static ResultProof createProof(Execution execution, int resultIndex) {
    return new ResultProof(
        execution.results().get(resultIndex),
        execution.resultsTree().getPath(resultIndex),
        new HeaderProof(List.of(), new QuorumProof.Certificate(execution.header(), List.of())));
  }

  static Entry.Submission wrapRequest(Request request) {
    return new Entry.Submission(new SignedRequest(request, NO_SIGNATURE));
  }

  Address getAddress(int walletIndex) {
    return new Address(id, TestChain.createKey("wallet " + id + " " + walletIndex));
  }

  Address getOperatorAddress() {
    return new Address(id, chain.getOperatorKey(id));
  }

  long getBalance(Address wallet) {
    return operator.findWallet(wallet.key()).balance();
  }

  Entry.Submission createRequest(Address wallet, Action action) {
    requestCount++;
    long expiry = chain.getHeight() + requestCount % (Limits.MAX_EXPIRY_BLOCKS + 1);
    return wrapRequest(new Request(wallet, new UUID(id, requestCount), expiry, action));
  }

  Entry.Submission createTransfer(int senderIndex, Address recipient, long amount) {
    return createRequest(
        getAddress(senderIndex), new Action.Transfer(recipient, amount, TestChain.FEE, "memo"));
  }

  /** Returns a MultiTransfer of wallet 0 with one row of amount for each recipient. */
  Entry.Submission createMultiTransfer(List<Address> recipients, long amount, boolean isAtomic) {
    List<Action.Row> rows =
        recipients.stream()
            .map(
                recipient -> new Action.Row(new UUID(id, ++requestCount), recipient, amount, "row"))
            .toList();
    return createRequest(
        getAddress(0),
        new Action.MultiTransfer(rows, TestChain.FEE, new UUID(0, requestCount), isAtomic));
  }

  /** Returns the messages from the destination's cursor to the proven head. */
  Entry.Delivery createDelivery(TestLedger destination, ResultProof proof) {
    long cursor = destination.operator.getInboundSequence(id);
    long head = ((Result.ChannelHead) proof.result()).sequence();
    return new Entry.Delivery(operator.listOutbound(destination.id, cursor, head), proof);
  }

  Entry.Delivery createDelivery(TestLedger destination) {
    return createDelivery(destination, headProofs.get(destination.id).getLast());
  }

  UpdateBuilder beginUpdate() {
    if (format < LedgerState.NEWEST_FORMAT) {
      int upgradeFormat = format >= 3 && operator.getState().upgradeFormat < format ? format : 0;
      return new UpdateBuilder(
          operator,
          new UpdateStart(
              chain.getCurrentEpoch(id),
              chain.getHeight(),
              clockMillis,
              salt,
              upgradeFormat,
              format >= 4 ? chain.findBlockHash(chain.getHeight()) : null,
              false),
          chain,
          true);
    }
    return operator.beginUpdate(
        chain.getCurrentEpoch(id), chain.getHeight(), clockMillis, salt, chain);
  }

  Execution finishUpdate(UpdateBuilder builder) {
    Execution execution =
        builder.finishUpdate(List.of(new ReadNonce(new UUID(0, requestCount))), 0);
    Update update = new Update(execution.header(), NO_SIGNATURE, execution.body());
    UndoAssertions.assertUndoable(member, update, chain);
    assertThat(member.executeUpdate(update, chain).results()).isEqualTo(execution.results());
    assertEncodedBody(execution);
    recordExecution(update, execution);
    return execution;
  }

  /** Compares the single pass over the body with the definitions of its hash and pruned form. */
  private static void assertEncodedBody(Execution execution) {
    UpdateBody body = execution.body();
    UpdateBody pruned = body.pruneEvidence();
    UpdateBody core =
        new UpdateBody(
            pruned.entries(), List.of(), body.salt(), body.upgradeFormat(), body.blockHash(), null);
    Hash expectedHash =
        body.blockHash() == null
            ? Hashing.hashRecord(body)
            : Hashing.combineHashes(
                Hashing.hashRecord(core), Hashing.hashRecord(body.getEvidence()));
    Bytes expectedEncoding = Bytes.wrapArray(Encoding.encodeValue(UpdateBody.class, pruned));
    assertThat(execution.encodedBody()).isEqualTo(expectedEncoding);
    for (EncodedBody encoded : List.of(body.encodeBody(), pruned.encodeBody())) {
      assertThat(encoded.getHash()).isEqualTo(expectedHash);
      assertThat(encoded.getPrunedEncoding()).isEqualTo(expectedEncoding);
    }
  }

  /** Voids the updates above height. */
  void rollBackTo(long height) {
    List<Update> kept = List.copyOf(updates.subList(0, (int) height));
    updates.clear();
    results.clear();
    headProofs.clear();
    repairPlans.clear();
    sentMessages.clear();
    receivedMessages.clear();
    operator = Ledger.createEmpty(id);
    kept.forEach(update -> recordExecution(update, operator.executeUpdate(update, chain)));
    restoreMember();
  }

  private void recordExecution(Update update, Execution execution) {
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Delivery delivery) {
        recordMessages(receivedMessages, delivery.getSource(), delivery.messages());
      } else if (entry instanceof Entry.ChannelRepair(int peer, RepairStep.Messages step)) {
        recordMessages(sentMessages, peer, step.sent());
        recordMessages(receivedMessages, peer, step.received());
      }
    }
    updates.add(update);
    results.addAll(execution.results());
    for (int index = 0; index < execution.results().size(); index++) {
      if (execution.results().get(index) instanceof Result.ChannelHead head) {
        headProofs
            .computeIfAbsent(head.destination(), _ -> new ArrayList<>())
            .add(createProof(execution, index));
        recordMessages(
            sentMessages,
            head.destination(),
            operator.listOutbound(head.destination(), 0, head.sequence()));
      }
    }
  }

  private static void recordMessages(
      Map<Integer, Map<Long, ChannelMessage>> history, int peer, List<ChannelMessage> messages) {
    Map<Long, ChannelMessage> bySequence = history.computeIfAbsent(peer, _ -> new TreeMap<>());
    messages.forEach(message -> bySequence.put(message.sequence(), message));
  }

  List<Result> applyEntries(Entry... entries) {
    UpdateBuilder builder = beginUpdate();
    for (Entry entry : entries) {
      assertThat(builder.addEntry(entry)).isEqualTo(Admission.APPLIED);
    }
    return finishUpdate(builder).results();
  }

  /** Offers one entry. The member's agreement shows that a refused one had no effect. */
  Admission offerEntry(Entry entry) {
    UpdateBuilder builder = beginUpdate();
    Admission admission = builder.addEntry(entry);
    finishUpdate(builder);
    return admission;
  }

  /** As {@link #createRequest(Address, Action)}, signed by another key than the address's. */
  Entry.Submission createRequest(Address wallet, PublicKey signer, Action action) {
    return new Entry.Submission(
        new SignedRequest(
            createRequest(wallet, action).request().request(), NO_SIGNATURE, signer, null));
  }

  /**
   * Replaces the member with one restored from a snapshot, which must then agree on every update.
   */
  void restoreMember() {
    member = Ledger.restoreLedger(operator.getHead(), operator.createSnapshot());
  }
}
