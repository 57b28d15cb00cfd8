package org.tarnwell.cli.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.GenesisUpdates;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.ledger.UpdateBuilder;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.ChainReader;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;
import org.tarnwell.settlement.GenesisLedger;
import org.tarnwell.settlement.GenesisOperator;

/**
 * A real chain and real ledgers with valid signatures. Operator i runs ledger i, and the other
 * three are its quorum. Tests act as a dishonest majority by editing the histories.
 */
final class MemoryNetwork implements AuditSource {
  static final int LEDGER_COUNT = 4;
  static final long OPENING_BALANCE = 100_000;
  static final long LIQUIDITY = 5000;
  static final long STAKE = 700;

  private static final Hash NETWORK_ID = Hashing.hashBytes(new byte[1]);
  private static final int PAGE_SIZE = 3;
  private static final int MAX_WAIT_COUNT = 5;

  final Verifier verifier = new Verifier(Ed25519.SCHEME, NETWORK_ID);
  final Signer chainSigner = createSigner(100);
  final List<SignedBlock> blocks = new ArrayList<>();
  final List<Ledger> ledgers = new ArrayList<>();
  final List<List<Update>> histories = new ArrayList<>();
  final Chain chain;
  private final Map<Integer, Signer> signers = new HashMap<>();
  private int waitCount;
  private long requestCount;
  private long timeMillis = 1000;

  /** Whether the nodes serve updates without their evidence. */
  boolean isTrimmed;

  /** How many signatures of each delivery's certificate are invalid. */
  int invalidSignatureCount;

  /** Added to a ledger's id, it gives the operator that signs its proposals. */
  int proposerOffset;

  /** Ledger 0's genesis vault lacks vaultShortfall. */
  MemoryNetwork(long vaultShortfall) {
    List<GenesisOperator> operators = new ArrayList<>();
    List<GenesisLedger> genesisLedgers = new ArrayList<>();
    for (int id = 0; id < LEDGER_COUNT; id++) {
      operators.add(new GenesisOperator(getSigner(id).getPublicKey(), "node:1", "http://node"));
      Entry.OpeningBalance wallet = new Entry.OpeningBalance(getAddress(id).key(), OPENING_BALANCE);
      List<Update> history =
          new ArrayList<>(GenesisUpdates.createUpdates(id, List.of(wallet), null));
      histories.add(history);
      List<Seat> seats =
          listMembers(id).stream()
              .map(member -> new Seat(member, getSigner(member).getPublicKey(), NETWORK_ID))
              .toList();
      long allocated = OPENING_BALANCE - (id == 0 ? vaultShortfall : 0);
      UpdateId start = history.getLast().header().computeId();
      genesisLedgers.add(new GenesisLedger(id, seats, 1, 0, start, allocated, LIQUIDITY));
    }
    Genesis genesis =
        new Genesis(
            Genesis.VERSION, NETWORK_ID, 1000, 50, STAKE, operators, List.of(), genesisLedgers);
    chain = Chain.createChain(genesis, chainSigner, verifier);
    createBlock();
    for (int id = 0; id < LEDGER_COUNT; id++) {
      ledgers.add(Ledger.createEmpty(id));
      truncateHistory(id, 1);
      saveUpdate(id);
    }
  }

  private static Signer createSigner(int number) {
    byte[] seed = new byte[SignatureScheme.SEED_LENGTH];
    seed[0] = (byte) number;
    return new Signer(Ed25519.SCHEME, NETWORK_ID, seed);
  }

  private static List<Integer> listMembers(int ledger) {
    return IntStream.range(0, LEDGER_COUNT).filter(id -> id != ledger).boxed().toList();
  }

  Signer getSigner(int number) {
    return signers.computeIfAbsent(number, MemoryNetwork::createSigner);
  }

  Address getAddress(int ledger) {
    return new Address(ledger, getSigner(50 + ledger).getPublicKey());
  }

  void createBlock() {
    blocks.add(chain.createBlock(0));
  }

  void anchorLedger(int ledger) {
    assertThat(chain.submitTransaction(new Transaction.Anchor(certifyHead(ledger)))).isNull();
    createBlock();
  }

  void truncateHistory(int ledger, int height) {
    List<Update> history = histories.get(ledger);
    history.subList(height, history.size()).clear();
    ledgers.set(ledger, Ledger.createEmpty(ledger));
    history.forEach(update -> ledgers.get(ledger).executeUpdate(update, new StoredChain()));
  }

  Entry.Submission createRequest(int ledger, Action action) {
    Request request =
        new Request(getAddress(ledger), new UUID(0, ++requestCount), blocks.size() + 9, action);
    return new Entry.Submission(
        new SignedRequest(request, getSigner(50 + ledger).signRecord(request)));
  }

  Update signUpdate(Header header, UpdateBody body) {
    Attestation proposal = new Attestation(Attestation.Kind.PROPOSE, header.computeId());
    return new Update(
        header, getSigner(header.ledger() + proposerOffset).signRecord(proposal), body);
  }

  Execution saveUpdate(int ledger, Entry... entries) {
    UpdateBuilder builder =
        ledgers
            .get(ledger)
            .beginUpdate(
                getEpoch(ledger), blocks.size(), ++timeMillis, NETWORK_ID, new StoredChain());
    for (Entry entry : entries) {
      assertThat(builder.addEntry(entry)).isEqualTo(Admission.APPLIED);
    }
    Execution execution = builder.finishUpdate(List.of(), 0);
    histories.get(ledger).add(signUpdate(execution.header(), execution.body()));
    return execution;
  }

  /** Saves the debit, then delivers the channel's backlog. */
  void transferAmount(int source, int destination, long amount) {
    Action transfer = new Action.Transfer(getAddress(destination), amount, 1, "");
    Execution debit = saveUpdate(source, createRequest(source, transfer));
    for (int index = 0; index < debit.results().size(); index++) {
      if (debit.results().get(index) instanceof Result.ChannelHead head
          && head.destination() == destination) {
        HeaderProof header = new HeaderProof(List.of(), invalidateSignatures(certifyHead(source)));
        ResultProof proof = new ResultProof(head, debit.resultsTree().getPath(index), header);
        long cursor = ledgers.get(destination).getInboundSequence(source);
        List<ChannelMessage> messages =
            ledgers.get(source).listOutbound(destination, cursor, head.sequence());
        saveUpdate(destination, new Entry.Delivery(messages, proof));
      }
    }
  }

  int getEpoch(int ledger) {
    return chain.getReader().findLedger(ledger).currentEpoch();
  }

  /** Pays the first result of execution, which is ledger's head. */
  void payWithdrawal(int ledger, Execution execution) {
    ResultProof proof =
        new ResultProof(
            execution.results().getFirst(),
            execution.resultsTree().getPath(0),
            new HeaderProof(List.of(), certifyHead(ledger)));
    assertThat(chain.submitTransaction(new Transaction.Withdrawal(proof))).isNull();
    createBlock();
  }

  /** Ends ledger's first epoch at its head, whose certificate it returns. */
  QuorumProof.Certificate freezeLedger(int ledger) {
    QuorumProof.Certificate lost = certifyHead(ledger);
    List<SignedReport> reports = new ArrayList<>();
    for (int member : listMembers(ledger)) {
      Report report =
          new Report(
              ledger,
              1,
              member,
              lost,
              List.of(),
              null,
              Verdict.BLAMELESS,
              null,
              List.of(),
              false,
              null);
      reports.add(new SignedReport(report, getSigner(member).signRecord(report)));
    }
    assertThat(chain.submitTransaction(new Transaction.Freeze(reports))).isNull();
    for (int count = 0; count < 10 && getEpoch(ledger) == 1; count++) {
      createBlock();
    }
    return lost;
  }

  /** Ends ledger's epoch at its head by a freeze, then declares the update at height its base. */
  void declareBase(int ledger, int height, List<Result> paidWithdrawals) {
    QuorumProof.Certificate lost = freezeLedger(ledger);
    truncateHistory(ledger, height);
    QuorumProof.Certificate base = certifyHead(ledger);
    long withdrawn = chain.getReader().findLedger(ledger).vault().withdrawn();
    BaseDeclaration declaration =
        new BaseDeclaration(
            lost.header().computeId(),
            base.header().computeId(),
            paidWithdrawals,
            withdrawn,
            blocks.size());
    SelectedBase selected = new SelectedBase(declaration.base(), blocks.size());
    List<SignedSelection> selections =
        listMembers(ledger).stream()
            .map(
                member ->
                    new SignedSelection(selected, member, getSigner(member).signRecord(selected)))
            .toList();
    Transaction transaction =
        new Transaction.DeclareBase(
            declaration,
            new HeaderProof(List.of(), base),
            chainSigner.signRecord(declaration),
            selections);
    assertThat(chain.submitTransaction(transaction)).isNull();
    createBlock();
    saveUpdate(ledger);
  }

  /** Returns peer's cursor for the held channel of ledger, signed by signers. */
  Entry.ChannelRepair createCursorStep(
      int ledger, int peer, List<Integer> signers, @Nullable ResultProof voidHead) {
    ChannelCursor cursor = ledgers.get(peer).getCursor(ledger, getEpoch(peer), blocks.size());
    List<NodeSignature> signatures =
        signers.stream()
            .map(signer -> new NodeSignature(signer, getSigner(signer).signRecord(cursor)))
            .toList();
    return new Entry.ChannelRepair(
        peer, new RepairStep.Cursor(cursor, signatures, voidHead, List.of()));
  }

  /** Delivers a message under a header that the source's history lacks. */
  void forgeDelivery(int source, int destination, ChannelMessage message) {
    Result.ChannelHead head =
        new Result.ChannelHead(
            destination,
            message.sequence(),
            Hashing.combineHashes(
                ledgers.get(destination).getInboundHead(source), Hashing.hashRecord(message)));
    MerkleTree tree = new MerkleTree(List.of(head.computeHash()));
    Header real = histories.get(source).getLast().header();
    Header forged =
        new Header(
            source,
            real.epoch(),
            real.height() + 1,
            real.parent(),
            real.chainHeight(),
            real.bodyHash(),
            tree.getRoot(),
            real.stateRoot(),
            real.readsRoot(),
            real.totals(),
            0,
            real.timeMillis());
    HeaderProof proof =
        new HeaderProof(
            List.of(), new QuorumProof.Certificate(forged, certifyHead(source).signatures()));
    saveUpdate(
        destination,
        new Entry.Delivery(List.of(message), new ResultProof(head, tree.getPath(0), proof)));
  }

  private QuorumProof.Certificate invalidateSignatures(QuorumProof.Certificate certificate) {
    List<NodeSignature> signatures = new ArrayList<>(certificate.signatures());
    signatures
        .subList(0, invalidSignatureCount)
        .replaceAll(
            valid ->
                new NodeSignature(valid.signer(), Signature.wrapArray(new byte[Signature.LENGTH])));
    return new QuorumProof.Certificate(certificate.header(), signatures);
  }

  private QuorumProof.Certificate certifyHead(int ledger) {
    Header header = histories.get(ledger).getLast().header();
    Attestation cosign = new Attestation(Attestation.Kind.COSIGN, header.computeId());
    return new QuorumProof.Certificate(
        header,
        listMembers(ledger).stream()
            .limit(2)
            .map(member -> new NodeSignature(member, getSigner(member).signRecord(cosign)))
            .toList());
  }

  @Override
  public synchronized ChainFact.Summary fetchSummary() {
    return chain.getSummary();
  }

  @Override
  public synchronized List<SignedBlock> fetchBlocks(long fromHeight) {
    return blocks.stream().skip(fromHeight - 1).limit(PAGE_SIZE).toList();
  }

  @Override
  public synchronized Answer callNode(OperatorRecord node, int ledger, Call call) {
    if (call instanceof Call.GetTotals) {
      QuorumProof.Certificate certificate = certifyHead(ledger);
      return new Answer.ProvenTotals(
          certificate, ledgers.get(ledger).findTotalsProof(certificate.header()));
    }
    return call instanceof Call.GetUpdates query
        ? new Answer.UpdatePage(
            histories.get(ledger).stream()
                .skip(query.fromHeight() - 1)
                .limit(PAGE_SIZE)
                .map(update -> isTrimmed ? update.trimEvidence() : update)
                .toList())
        : new Answer.Head(certifyHead(ledger));
  }

  /** Each idle ledger commits an empty update. */
  @Override
  public synchronized boolean waitForNewerHeads(Duration elapsed) {
    IntStream.range(0, LEDGER_COUNT).forEach(this::saveUpdate);
    return ++waitCount < MAX_WAIT_COUNT;
  }

  /** The chain's records, with the vault events of its blocks. */
  private final class StoredChain implements ChainReader {
    @Override
    public long getHeight() {
      return chain.getReader().getHeight();
    }

    @Override
    public @Nullable LedgerRecord findLedger(int ledger) {
      return chain.getReader().findLedger(ledger);
    }

    @Override
    public @Nullable EpochRecord findEpoch(int ledger, int epoch) {
      return chain.getReader().findEpoch(ledger, epoch);
    }

    @Override
    public @Nullable OperatorRecord findOperator(int operator) {
      return chain.getReader().findOperator(operator);
    }

    @Override
    public @Nullable Hash findBlockHash(long height) {
      return height < 1 || height > blocks.size()
          ? null
          : Hashing.hashRecord(blocks.get((int) height - 1).block());
    }

    @Override
    public List<VaultEvent> listVaultEvents(int ledger, long afterHeight, long throughHeight) {
      return blocks.stream()
          .map(SignedBlock::block)
          .filter(block -> block.height() > afterHeight && block.height() <= throughHeight)
          .flatMap(block -> block.vaultEvents().stream())
          .filter(event -> event.ledger() == ledger)
          .toList();
    }
  }
}
