package org.tarnwell.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.Statement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.GrantTree;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.ReadNonce;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.Precondition;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.WalletState;

/** A deterministic ledger that certifies whatever a test appends, with real keys and proofs. */
final class FakeLedger {
  static final Hash NETWORK_ID = Hashing.hashBytes(new byte[] {7});
  static final long OPENING_BALANCE = 1_000_000;

  /** Starts with 32 zero bits, and not with the 40 of a row. */
  private static final long UNMARKED_SALT = 1L << 31;

  static final List<Signer> NODES =
      IntStream.range(0, 6).mapToObj(FakeLedger::createSigner).toList();

  final int id;
  final Map<Integer, EpochRecord> epochs = new ConcurrentHashMap<>();
  final Map<UUID, Answer.Outcome> outcomes = new ConcurrentHashMap<>();
  final Map<Long, Answer.Outcome> decisions = new ConcurrentHashMap<>();
  final Set<PublicKey> unopenedWallets = ConcurrentHashMap.newKeySet();
  final Set<UUID> refusedIds = ConcurrentHashMap.newKeySet();
  volatile boolean isRefusing;

  /** Whether every transfer is rejected with INSUFFICIENT_FUNDS. */
  volatile boolean isRejecting;

  /** What one hold of every wallet reserves. */
  volatile long heldAmount;

  volatile int currentEpoch;
  volatile long chainHeight = 100;
  volatile List<Integer> heldLedgers = List.of();

  volatile boolean hasDeclaredBase;

  /** 0 makes the entries and headers of format 1. */
  volatile long timeMillis = 1_800_000_000_000L;

  volatile long fee = 1;

  /** Whether every salt looks like that of a row, and not only those of rows. */
  volatile boolean marksEverySalt = true;

  private final Map<PublicKey, List<ResultProof>> histories = new HashMap<>();
  final Map<UUID, UUID> creditNonces = new HashMap<>();
  private final List<UpdateId> updateIds = new ArrayList<>();
  private Header head;
  private long channelSequence;
  private boolean isApplyingRows;

  FakeLedger(int id) {
    this.id = id;
    startEpoch(id, List.of(2, 3, 4));
  }

  static Signer createSigner(int index) {
    return new Signer(
        Ed25519.SCHEME, NETWORK_ID, Hashing.hashBytes(new byte[] {(byte) index}).getArray());
  }

  synchronized void startEpoch(int operator, List<Integer> members) {
    UpdateId start = head == null ? UpdateId.createOrigin(id) : head.computeId();
    epochs.computeIfPresent(currentEpoch, (_, epoch) -> endEpoch(epoch, start));
    List<Seat> seats =
        members.stream()
            .map(member -> new Seat(member, NODES.get(member).getPublicKey(), Hash.ZERO))
            .toList();
    int epoch = currentEpoch + 1;
    epochs.put(
        epoch,
        new EpochRecord(
            id,
            epoch,
            operator,
            NODES.get(operator).getPublicKey(),
            seats,
            EpochRecord.State.ACTIVE,
            1,
            0,
            Hash.ZERO,
            start,
            null));
    currentEpoch = epoch;
  }

  void freezeEpoch() {
    epochs.put(currentEpoch, stopEpoch(epochs.get(currentEpoch), EpochRecord.State.FROZEN, null));
  }

  static EpochRecord endEpoch(EpochRecord epoch, UpdateId end) {
    return stopEpoch(epoch, EpochRecord.State.ENDED, end);
  }

  private static EpochRecord stopEpoch(EpochRecord epoch, EpochRecord.State state, UpdateId end) {
    return new EpochRecord(
        epoch.ledger(),
        epoch.epoch(),
        epoch.operator(),
        epoch.operatorKey(),
        epoch.members(),
        state,
        1,
        100,
        Hash.ZERO,
        epoch.start(),
        end);
  }

  /** Applies a transfer once; destination refuses it if its memo is "refuse" or it is refusing. */
  synchronized Answer.Outcome applyTransfer(Request request, FakeLedger destination) {
    if (outcomes.containsKey(request.id())) {
      return outcomes.get(request.id());
    }
    if (violatesPrecondition(request)) {
      return saveCancellation(request);
    }
    Action.Transfer transfer = (Action.Transfer) request.action();
    Address sender = request.wallet();
    Address recipient = transfer.recipient();
    long amount = transfer.amount();
    long sequence = destination == this ? 0 : ++channelSequence;
    Result debit =
        createEntry(
            sender.key(),
            EntryType.DEBIT,
            amount,
            request.id(),
            recipient,
            sequence,
            transfer.memo());
    Result credit =
        destination.createEntry(
            recipient.key(),
            EntryType.CREDIT,
            amount,
            request.id(),
            sender,
            sequence,
            transfer.memo());
    boolean isRejected = amount > OPENING_BALANCE || isRejecting;
    List<ResultProof> saved =
        isRejected
            ? saveResults(new Result.Rejection(request.removeNonce(), Reason.INSUFFICIENT_FUNDS))
            : destination == this ? saveResults(debit, credit) : saveResults(debit);
    if (destination != this && !isRejected) {
      Reason reason =
          transfer.memo().equals("refuse")
                  || destination.isRefusing
                  || destination.refusedIds.contains(request.id())
              ? Reason.UNKNOWN_RECIPIENT
              : destination.checkTerms(transfer);
      boolean isRefused = reason != null;
      ResultProof decision =
          isRefused
              ? destination.saveResults(new Result.Refusal(id, sequence, reason)).getFirst()
              : destination.saveCredit(credit, request, transfer);
      destination.decisions.put(sequence, new Answer.Outcome(decision.redact(), null));
      if (isRefused) {
        saveResults(
            createEntry(
                sender.key(),
                EntryType.REFUND,
                amount,
                request.id(),
                recipient,
                sequence,
                transfer.memo()));
      }
    }
    outcomes.put(
        request.id(),
        new Answer.Outcome(
            saved.getFirst().redact(), saved.size() > 1 ? saved.getLast().redact() : null));
    return outcomes.get(request.id());
  }

  boolean violatesPrecondition(Request request) {
    Precondition precondition = request.precondition();
    return precondition != null
        && ((precondition.epoch() != 0 && precondition.epoch() < currentEpoch)
            || precondition.unusedIds().stream().anyMatch(outcomes::containsKey));
  }

  Answer.Outcome saveCancellation(Request request) {
    Request cancel = request.createCancellation(outcomes::containsKey);
    return saveOutcome(request.id(), new Result.Rejection(cancel, Reason.EXPIRED));
  }

  /** Applies the rows in turn, or none. Answers CONFLICT if the id of one is used. */
  synchronized Answer applyRows(Request request, List<FakeLedger> ledgers) {
    if (outcomes.containsKey(request.id())) {
      return outcomes.get(request.id());
    }
    if (violatesPrecondition(request)) {
      return saveCancellation(request);
    }
    Action.MultiTransfer part = (Action.MultiTransfer) request.action();
    if (part.rows().stream().anyMatch(row -> outcomes.containsKey(row.id()))) {
      return FakeNetwork.createProblem(ProblemCode.CONFLICT);
    }
    long requiredAmount =
        part.rows().stream()
            .filter(row -> !LegacyClaims.isClaim(row.recipient()))
            .mapToLong(row -> row.amount() + fee)
            .sum();
    if (isRejecting || requiredAmount > getState(request.wallet().key()).balance() - heldAmount) {
      return saveOutcome(
          request.id(), new Result.Rejection(request.removeNonce(), Reason.INSUFFICIENT_FUNDS));
    }
    List<Result.RowOutcome> rowOutcomes = new ArrayList<>();
    isApplyingRows = true;
    for (Action.Row row : part.rows()) {
      Action transfer = new Action.Transfer(row.recipient(), row.amount(), fee, row.memo());
      Request rowRequest = new Request(request.wallet(), row.id(), request.expiry(), transfer);
      if (LegacyClaims.isClaim(row.recipient())) {
        saveOutcome(row.id(), new Result.Rejection(rowRequest, Reason.UNKNOWN_LEDGER));
        rowOutcomes.add(new Result.RowOutcome(Reason.UNKNOWN_LEDGER, 0));
        continue;
      }
      creditNonces.put(row.id(), request.computeSplitNonce());
      Answer.Outcome outcome = applyTransfer(rowRequest, ledgers.get(row.recipient().ledger()));
      rowOutcomes.add(
          new Result.RowOutcome(
              null, ((Result.Posting) outcome.proof().result()).channelSequence()));
    }
    isApplyingRows = false;
    return saveOutcome(request.id(), new Result.RowOutcomes(request.removeNonce(), rowOutcomes));
  }

  /**
   * Voids every result, and repeats the entries of payments with other ledgers, as a repair does.
   */
  synchronized void repairChannels() {
    declareBase();
    List<Result.WalletEntry> entries =
        List.copyOf(histories.keySet()).stream().flatMap(key -> listEntries(key).stream()).toList();
    histories.clear();
    outcomes.clear();
    for (Result.WalletEntry lost : entries) {
      if (lost.channelSequence() != 0) {
        Result entry =
            createEntry(
                lost.wallet(),
                lost.type(),
                lost.amount(),
                lost.id(),
                lost.counterparty(),
                lost.channelSequence(),
                lost.memo());
        UUID nonce = creditNonces.get(lost.id());
        if (lost.type() == EntryType.DEBIT && nonce != null) {
          Result padding = new Result.RequestNonce(new UUID(0, 0));
          ResultProof debit =
              saveResults(padding, padding, new Result.RequestNonce(nonce), entry).getLast();
          outcomes.put(lost.id(), new Answer.Outcome(debit.redact(), null));
        } else if (lost.type() == EntryType.DEBIT) {
          saveOutcome(lost.id(), entry);
        } else {
          saveResults(entry);
        }
      }
    }
  }

  /** A client must then read its route again, which takes minutes with long blocks. */
  synchronized void repairInNewEpoch() {
    EpochRecord voided = epochs.get(currentEpoch);
    startEpoch(voided.operator(), voided.listMembers());
    repairChannels();
  }

  /** As {@link #repairInNewEpoch}, if the other ledgers have lost their credits too. */
  synchronized void voidAllInNewEpoch() {
    histories.clear();
    repairInNewEpoch();
  }

  synchronized void declareBase() {
    hasDeclaredBase = true;
    chainHeight++;
  }

  /** Returns why transfer cannot pay its payment request, or null. */
  private Reason checkTerms(Action.Transfer transfer) {
    if (transfer.terms() == null) {
      return null;
    }
    if (transfer.terms().isExpiredAt(timeMillis)) {
      return Reason.REQUEST_EXPIRED;
    }
    return outcomes.containsKey(RequestTerms.computeLookupId(computeRequestId(transfer)))
        ? Reason.ALREADY_PAID
        : null;
  }

  /** Saves credit, followed by the payment of transfer's payment request if it has one. */
  private ResultProof saveCredit(Result credit, Request request, Action.Transfer transfer) {
    if (transfer.terms() == null) {
      return saveResults(credit).getFirst();
    }
    UUID requestId = computeRequestId(transfer);
    List<ResultProof> saved =
        saveResults(
            credit,
            new Result.RequestPayment(
                transfer.recipient().key(), requestId, request.wallet(), request.id()));
    outcomes.put(
        RequestTerms.computeLookupId(requestId), new Answer.Outcome(saved.getLast(), null));
    return saved.getFirst();
  }

  private static UUID computeRequestId(Action.Transfer transfer) {
    return transfer
        .terms()
        .computeRequestId(transfer.recipient(), transfer.amount(), transfer.memo());
  }

  synchronized void appendCredits(PublicKey wallet, int count) {
    for (int index = 0; index < count; index++) {
      saveResults(
          createEntry(
              wallet,
              EntryType.CREDIT,
              1 + index,
              new UUID(9, index),
              new Address(9, wallet),
              1 + index,
              ""));
    }
  }

  synchronized Result.WalletEntry createEntry(
      PublicKey wallet,
      EntryType type,
      long amount,
      UUID requestId,
      Address counterparty,
      long sequence,
      String memo) {
    WalletState state = getState(wallet);
    long entryFee = type == EntryType.DEBIT || type == EntryType.REFUND ? fee : 0;
    long balance = state.balance() + (type.isOutflow() ? -1 : 1) * (amount + entryFee);
    return new Result.WalletEntry(
        wallet,
        state.sequence() + 1,
        state.head(),
        chainHeight,
        type,
        amount,
        entryFee,
        balance,
        requestId,
        counterparty,
        sequence,
        memo,
        timeMillis,
        timeMillis == 0
            ? null
            : new UUID(
                isApplyingRows || marksEverySalt ? id : UNMARKED_SALT + id, state.sequence()));
  }

  synchronized Answer.Outcome saveOutcome(UUID requestId, Result result) {
    return outcomes.computeIfAbsent(
        requestId, _ -> new Answer.Outcome(saveResults(result).getFirst().redact(), null));
  }

  synchronized Answer.Outcome findIncoming(Call.GetIncoming call) {
    return getHistory(call.wallet()).stream()
        .filter(
            proof ->
                proof.result() instanceof Result.WalletEntry entry
                    && entry.type() == call.type()
                    && entry.id().equals(call.id())
                    && entry.counterparty().equals(call.counterparty()))
        .map(proof -> new Answer.Outcome(proof.redact(), null))
        .findFirst()
        .orElse(null);
  }

  synchronized Answer signAbsence(int node, Call.GetAbsence call, long statedHeight) {
    return signStatement(
        node,
        new Statement.Absence(
            new Address(id, call.wallet()),
            statedHeight,
            call.ids().stream().filter(requestId -> !hasOutcome(call.wallet(), requestId)).toList(),
            heldLedgers));
  }

  private boolean hasOutcome(PublicKey wallet, UUID requestId) {
    Answer.Outcome outcome = outcomes.get(requestId);
    return outcome != null
        && !(outcome.proof().result() instanceof Result.Posting entry
            && !entry.wallet().equals(wallet));
  }

  synchronized Answer signCommit(int node, long height) {
    return signStatement(node, new Statement.Commit(updateIds.get((int) height - 1)));
  }

  static Answer signStatement(int node, Statement statement) {
    return new Answer.SignedStatement(
        statement, new NodeSignature(node, NODES.get(node).signRecord((Record) statement)));
  }

  synchronized List<ResultProof> saveResults(Result... results) {
    MerkleTree tree = new MerkleTree(Stream.of(results).map(Result::computeHash).toList());
    HeaderProof header = saveHeader(tree.getRoot(), Hash.ZERO, Hash.ZERO);
    List<ResultProof> proofs = new ArrayList<>();
    for (Result result : results) {
      proofs.add(new ResultProof(result, tree.getPath(proofs.size()), header));
      if (result instanceof Result.WalletEntry entry) {
        getHistory(entry.wallet()).add(proofs.getLast());
      }
    }
    return proofs;
  }

  /** Answers a read without entries, with the hold of {@link #heldAmount}. */
  synchronized Answer.GrantsPage readGrants(Call.Read read) {
    WalletState state = getState(read.wallet());
    Hash stateHash = Hashing.hashRecord(state);
    int index = GrantTree.computePathIndex(0);
    List<Hash> siblings =
        new ArrayList<>(Collections.nCopies(GrantTree.PATH_LENGTH - 1, NETWORK_ID));
    List<Grant> grants = heldAmount == 0 ? List.of() : List.of(createHold(read.wallet()));
    Hash grantsRoot = new MerkleTree(grants.stream().map(Hashing::hashRecord).toList()).getRoot();
    Hash rightChild =
        new MerklePath(index - (1 << siblings.size()), siblings).computeRoot(grantsRoot);
    siblings.add(stateHash);
    MerkleTree states = new MerkleTree(List.of(stateHash, rightChild));
    MerkleTree nonces = new MerkleTree(List.of(Hashing.hashRecord(new ReadNonce(read.nonce()))));
    HeaderProof header = saveHeader(Hash.ZERO, states.getRoot(), nonces.getRoot());
    return new Answer.GrantsPage(
        new Answer.WalletPage(state, states.getPath(0), header, nonces.getPath(0), List.of(), null),
        grants,
        new MerklePath(index, siblings));
  }

  private Grant createHold(PublicKey wallet) {
    GrantTerms terms =
        GrantTerms.createHold(wallet, new Address(id, wallet), heldAmount, Duration.ofDays(1));
    return new Grant(wallet, new UUID(0, 1), terms, timeMillis, 0, 0, 0, 0, 0);
  }

  synchronized Answer.WalletPage readPage(Call.Read read) {
    WalletState state = getState(read.wallet());
    MerkleTree states = new MerkleTree(List.of(NETWORK_ID, Hashing.hashRecord(state)));
    MerkleTree nonces =
        new MerkleTree(
            read.nonce() == null
                ? List.of()
                : List.of(Hashing.hashRecord(new ReadNonce(read.nonce())), NETWORK_ID));
    long after =
        read.after() == Call.Read.LATEST
            ? Math.max(0, state.sequence() - read.limit())
            : read.after();
    List<ResultProof> proofs =
        getHistory(read.wallet()).stream().skip(after).limit(read.limit()).toList();
    return new Answer.WalletPage(
        state,
        states.getPath(1),
        saveHeader(Hash.ZERO, states.getRoot(), nonces.getRoot()),
        read.nonce() == null ? null : nonces.getPath(0),
        proofs.stream().map(proof -> (Result.WalletEntry) proof.result()).toList(),
        proofs.isEmpty() || after + proofs.size() == state.sequence() ? null : proofs.getLast());
  }

  synchronized HeaderProof saveHeader(Hash resultsRoot, Hash stateRoot, Hash readsRoot) {
    head =
        new Header(
            id,
            currentEpoch,
            head == null ? 1 : head.height() + 1,
            head == null ? Hash.ZERO : Hashing.hashRecord(head),
            chainHeight,
            Hash.ZERO,
            resultsRoot,
            stateRoot,
            readsRoot,
            new Totals(0, 0, 0, 0, 0, 0, 0),
            0,
            timeMillis);
    updateIds.add(head.computeId());
    List<Integer> signers =
        epochs.get(currentEpoch).members().stream().limit(2).map(Seat::operator).toList();
    return signHeader(head, Attestation.Kind.COSIGN, signers);
  }

  static HeaderProof signHeader(Header header, Attestation.Kind kind, List<Integer> signers) {
    Attestation attestation = new Attestation(kind, header.computeId());
    List<NodeSignature> signatures =
        signers.stream()
            .map(signer -> new NodeSignature(signer, NODES.get(signer).signRecord(attestation)))
            .toList();
    return new HeaderProof(List.of(), new QuorumProof.Certificate(header, signatures));
  }

  synchronized WalletState getState(PublicKey wallet) {
    List<ResultProof> history = getHistory(wallet);
    if (history.isEmpty()) {
      return new WalletState(wallet, OPENING_BALANCE, 0, Hash.ZERO);
    }
    Result.WalletEntry last = (Result.WalletEntry) history.getLast().result();
    return new WalletState(wallet, last.balance(), last.sequence(), last.computeLinkHash());
  }

  synchronized List<Result.WalletEntry> listEntries(PublicKey wallet) {
    return getHistory(wallet).stream().map(proof -> (Result.WalletEntry) proof.result()).toList();
  }

  private List<ResultProof> getHistory(PublicKey wallet) {
    return histories.computeIfAbsent(wallet, _ -> new ArrayList<>());
  }
}
