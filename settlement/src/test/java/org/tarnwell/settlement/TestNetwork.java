package org.tarnwell.settlement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EndorsedBase;
import org.tarnwell.protocol.chain.Endorsement;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.FeeChange;
import org.tarnwell.protocol.chain.FraudVerdict;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.LostMembers;
import org.tarnwell.protocol.chain.MemberPresence;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.PayoutApproval;
import org.tarnwell.protocol.chain.Presence;
import org.tarnwell.protocol.chain.Recovery;
import org.tarnwell.protocol.chain.RevealedSecret;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedReport;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.StakeEvent;
import org.tarnwell.protocol.chain.Succession;
import org.tarnwell.protocol.chain.TakeoverOutcome;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.chain.Verdict;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MerkleTree;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.ResultProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/**
 * A chain with the keys of all its operators. Operator i runs ledger i, whose members are the next
 * operators. Every block is also replayed on a restored snapshot, which must reach the same state.
 */
final class TestNetwork {
  static final long STAKE = 1000;
  static final long ACCOUNT_BALANCE = 10_000;
  static final long ALLOCATED = 50_000;
  static final long LIQUIDITY = 5000;
  static final long MINIMUM_HEADROOM = 500;
  static final Totals IDLE_TOTALS = new Totals(ALLOCATED, 0, ALLOCATED + LIQUIDITY, 0, 0, 0, 0);

  final HashSignatureScheme scheme = new HashSignatureScheme();
  final Hash networkId;
  final BlockFollower follower = new BlockFollower();
  final Signer chainSigner;
  final Genesis genesis;
  Chain chain;

  /** Cleared by tests whose networks are too large to snapshot at every block. */
  boolean checksReplay = true;

  TestNetwork(int operatorCount, int quorumSize, int blockCapacity, long seed) {
    networkId = Hashing.hashBytes(ByteBuffer.allocate(Long.BYTES).putLong(seed).array());
    chainSigner = getSigner(-1);
    List<GenesisOperator> operators = new ArrayList<>();
    List<GenesisAccount> accounts = new ArrayList<>();
    List<GenesisLedger> ledgers = new ArrayList<>();
    for (int index = 0; index < operatorCount; index++) {
      int id = index;
      operators.add(new GenesisOperator(getKey(id), "127.0.0.1:1", "http://127.0.0.1:2"));
      accounts.add(new GenesisAccount(getKey(id), ACCOUNT_BALANCE));
      List<Seat> members =
          IntStream.rangeClosed(1, quorumSize)
              .map(offset -> (id + offset) % operatorCount)
              .sorted()
              .mapToObj(
                  member ->
                      new Seat(
                          member,
                          getKey(member),
                          Lottery.computeCommitment(
                              Lottery.deriveSecret(getSigner(member), id, 1))))
              .toList();
      ledgers.add(
          new GenesisLedger(
              id, members, 1, MINIMUM_HEADROOM, UpdateId.createOrigin(id), ALLOCATED, LIQUIDITY));
    }
    genesis =
        new Genesis(
            Genesis.VERSION, networkId, 1000, blockCapacity, STAKE, operators, accounts, ledgers);
    chain = Chain.createChain(genesis, chainSigner, new Verifier(scheme, networkId));
    createBlock();
  }

  static TestNetwork createNetwork(int quorumSize) {
    return new TestNetwork(12, quorumSize, 50, 1);
  }

  Signer getSigner(int id) {
    return new Signer(
        scheme, networkId, ByteBuffer.allocate(SignatureScheme.SEED_LENGTH).putInt(id).array());
  }

  PublicKey getKey(int id) {
    return getSigner(id).getPublicKey();
  }

  Chain restoreChain() {
    Chain restored =
        Chain.restoreChain(
            chain.createSnapshot(),
            chainSigner,
            new Verifier(new HashSignatureScheme(), networkId));
    restored.setFeeNoticeBlocks(FeeChange.computeNoticeBlocks(genesis.blockIntervalMs()));
    return restored;
  }

  Block createBlock() {
    Chain replica = checksReplay ? restoreChain() : null;
    SignedBlock signed = chain.createBlock(0);
    if (replica != null) {
      replica.replayBlock(signed);
      assertThat(replica.createSnapshot()).isEqualTo(chain.createSnapshot());
    }
    assertThat(signed.block().transactions()).hasSizeLessThanOrEqualTo(genesis.blockCapacity());
    follower.applyBlock(signed.block());
    return signed.block();
  }

  void createBlocks(int blockCount) {
    for (int index = 0; index < blockCount; index++) {
      createBlock();
    }
  }

  void submitValid(Transaction transaction) {
    assertThat(chain.submitTransaction(transaction)).isNull();
  }

  Block commitTransactions(Transaction... transactions) {
    Stream.of(transactions).forEach(this::submitValid);
    return createBlock();
  }

  ProblemCode submitInvalid(Transaction transaction) {
    return requireNonNull(chain.submitTransaction(transaction), "expected a refusal").code();
  }

  /** Returns the number of blocks until the ledger's window closes. */
  int countBlocksUntilClose(int ledger) {
    for (int blockCount = 1; blockCount <= 50; blockCount++) {
      if (createBlock().outcomes().stream()
          .anyMatch(outcome -> outcome.base().ledger() == ledger)) {
        return blockCount;
      }
    }
    throw new AssertionError("the window of ledger=" + ledger + " did not close in 50 blocks");
  }

  LedgerRecord getLedger(int ledger) {
    return requireNonNull(follower.findLedger(ledger));
  }

  EpochRecord getEpoch(int ledger, int epoch) {
    return requireNonNull(follower.findEpoch(ledger, epoch));
  }

  EpochRecord getCurrentEpoch(int ledger) {
    return getEpoch(ledger, getLedger(ledger).currentEpoch());
  }

  OperatorRecord getOperator(int operator) {
    return requireNonNull(follower.findOperator(operator));
  }

  TakeoverOutcome getOutcome(int ledger) {
    return follower.blocks.stream()
        .flatMap(block -> block.outcomes().stream())
        .filter(outcome -> outcome.base().ledger() == ledger)
        .toList()
        .getLast();
  }

  long getBalance(int id) {
    return chain.getAccount(getKey(id)).balance();
  }

  long sumStakeEvents(StakeEvent.Kind kind, int operator) {
    return follower.blocks.stream()
        .flatMap(block -> block.stakeEvents().stream())
        .filter(event -> event.kind() == kind && event.operator() == operator)
        .mapToLong(StakeEvent::amount)
        .sum();
  }

  List<Integer> listMembers(int ledger) {
    return getCurrentEpoch(ledger).listMembers();
  }

  Header createHeader(int ledger, long height, Totals totals, Hash resultsRoot, int handoverEpoch) {
    return new Header(
        ledger,
        getLedger(ledger).currentEpoch(),
        height,
        Hash.ZERO,
        1,
        Hash.ZERO,
        resultsRoot,
        Hash.ZERO,
        Hash.ZERO,
        totals,
        handoverEpoch);
  }

  Header createHeader(int ledger, long height) {
    return createHeader(ledger, height, IDLE_TOTALS, Hash.ZERO, 0);
  }

  List<NodeSignature> signByMembers(EpochRecord epoch, int signerCount, Record value) {
    return epoch.members().stream()
        .limit(signerCount)
        .map(
            seat ->
                new NodeSignature(seat.operator(), getSigner(seat.operator()).signRecord(value)))
        .toList();
  }

  QuorumProof.Certificate certifyHeader(Header header) {
    EpochRecord epoch = getEpoch(header.ledger(), header.epoch());
    return new QuorumProof.Certificate(
        header,
        signByMembers(
            epoch,
            epoch.getThresholds().majority(),
            new Attestation(Attestation.Kind.COSIGN, header.computeId())));
  }

  QuorumProof.Lock lockHeader(Header header) {
    EpochRecord epoch = getEpoch(header.ledger(), header.epoch());
    return new QuorumProof.Lock(
        header,
        signByMembers(
            epoch,
            epoch.getThresholds().voteThreshold(),
            new Attestation(Attestation.Kind.VOTE, header.computeId())));
  }

  Transaction.Anchor createAnchor(
      int ledger, long height, long paid, long receivable, long headroom) {
    Totals totals = new Totals(ALLOCATED, 0, ALLOCATED + headroom, receivable, paid, 0, 0);
    return new Transaction.Anchor(
        certifyHeader(createHeader(ledger, height, totals, Hash.ZERO, 0)));
  }

  Transaction.Withdrawal createWithdrawal(int ledger, long height, int account, long amount) {
    return createWithdrawal(ledger, height, account, amount, 1);
  }

  Transaction.Withdrawal createWithdrawal(
      int ledger, long height, int account, long amount, long chainHeight) {
    Result entry =
        new Result.WalletEntry(
            getKey(99),
            height,
            Hash.ZERO,
            chainHeight,
            EntryType.WITHDRAWAL,
            amount,
            0,
            0,
            new UUID(0, height),
            new Address(ledger, getKey(account)),
            0,
            "");
    MerkleTree tree = new MerkleTree(List.of(entry.computeHash()));
    Header header = createHeader(ledger, height, IDLE_TOTALS, tree.getRoot(), 0);
    return new Transaction.Withdrawal(
        new ResultProof(entry, tree.getPath(0), new HeaderProof(List.of(), certifyHeader(header))));
  }

  SignedAttestation createAttestation(int signer, Attestation.Kind kind, UpdateId update) {
    Attestation attestation = new Attestation(kind, update);
    return new SignedAttestation(attestation, signer, getSigner(signer).signRecord(attestation));
  }

  Transaction.Equivocation createEquivocation(
      int ledger, int epoch, int signer, Attestation.Kind kind) {
    return new Transaction.Equivocation(
        createAttestation(signer, kind, new UpdateId(ledger, epoch, 1, Hash.ZERO)),
        createAttestation(signer, kind, new UpdateId(ledger, epoch, 1, networkId)));
  }

  Transaction.SubmitOrder createOrder(int account, long id, AccountOrder.Instruction instruction) {
    OrderRequest order =
        new OrderRequest(getKey(account), new UUID(0, id), getHeight() + 60, instruction);
    return new Transaction.SubmitOrder(order, getSigner(account).signRecord(order));
  }

  Transaction.Redeem createRedeem(int ledger, int epoch) {
    Presence presence = new Presence(ledger, epoch);
    return new Transaction.Redeem(
        presence, getSigner(getEpoch(ledger, epoch).operator()).signRecord(presence));
  }

  ReportBuilder beginReport(int ledger, int member) {
    return new ReportBuilder(getCurrentEpoch(ledger), member, getSigner(member));
  }

  /**
   * Returns the reports of the first reportCount members, each with the epoch's start as its head.
   */
  List<SignedReport> createReports(int ledger, int reportCount, Verdict verdict) {
    return createReports(ledger, reportCount, report -> report.withVerdict(verdict));
  }

  List<SignedReport> createReports(
      int ledger, int reportCount, Function<ReportBuilder, ReportBuilder> customizer) {
    return listMembers(ledger).stream()
        .limit(reportCount)
        .map(member -> customizer.apply(beginReport(ledger, member)).signReport())
        .toList();
  }

  /** Returns reports and a majority's endorsement of the epoch's start. */
  Transaction.Freeze createFreeze(int ledger, int reportCount, Verdict verdict) {
    return createFreeze(createReports(ledger, reportCount, verdict), null);
  }

  /** Returns reports and a majority's endorsement of base, which is null for the epoch's start. */
  Transaction.Freeze createFreeze(List<SignedReport> reports, @Nullable Header base) {
    return new Transaction.Freeze(reports, endorseBase(reports.getFirst().report().ledger(), base));
  }

  EndorsedBase endorseBase(int ledger, @Nullable Header base) {
    EpochRecord epoch = getCurrentEpoch(ledger);
    Endorsement endorsement = Endorsement.createEndorsement(epoch, base);
    return new EndorsedBase(
        endorsement, signByMembers(epoch, epoch.getThresholds().majority(), endorsement));
  }

  /** Returns the selections of the first majority of quorum. */
  List<SignedSelection> selectBase(EpochRecord quorum, UpdateId base, long chainHeight) {
    SelectedBase selection = new SelectedBase(base, chainHeight);
    return signByMembers(quorum, quorum.getThresholds().majority(), selection).stream()
        .map(signed -> new SignedSelection(selection, signed.signer(), signed.signature()))
        .toList();
  }

  /** Returns the last published recovery of the ledger's current epoch, if any. */
  @Nullable Recovery findRecovery(int ledger) {
    int epoch = getLedger(ledger).currentEpoch();
    return follower.blocks.stream()
        .flatMap(block -> block.lostMembers().stream())
        .filter(lost -> lost.ledger() == ledger && lost.epoch() == epoch)
        .reduce((_, later) -> later)
        .map(LostMembers::recovery)
        .orElse(null);
  }

  /** Returns the next quorum's selection of base in the ledger's recovery. */
  Transaction.SelectBase createSelection(int ledger, UpdateId base) {
    return new Transaction.SelectBase(
        selectBase(getNewestEpoch(ledger), base, requireNonNull(findRecovery(ledger)).startedAt()));
  }

  Transaction.DeclareLost createDeclaration(
      List<Integer> operators, boolean isWithheld, boolean isForced) {
    return chain.createDeclaration(operators, isWithheld, isForced);
  }

  SignedAccusation createAccusation(
      int ledger, int accuser, int accused, Accusation.Kind kind, long expiry) {
    Accusation accusation =
        new Accusation(ledger, getLedger(ledger).currentEpoch(), accuser, accused, kind, expiry);
    return new SignedAccusation(accusation, getSigner(accuser).signRecord(accusation));
  }

  /** Returns the accusations of the first majority of members other than accused. */
  Transaction.Accuse createAccuse(int ledger, int accused, Accusation.Kind kind) {
    return new Transaction.Accuse(
        listMembers(ledger).stream()
            .filter(member -> member != accused)
            .limit(getCurrentEpoch(ledger).getThresholds().majority())
            .map(member -> createAccusation(ledger, member, accused, kind, getHeight() + 3))
            .toList());
  }

  Transaction.ProvePresence createPresence(int operator) {
    MemberPresence presence = new MemberPresence(operator, getHeight());
    return new Transaction.ProvePresence(presence, getSigner(operator).signRecord(presence));
  }

  /** Creates a block in which every member of ledger with a pending removal proves its presence. */
  Block commitPresences(int ledger) {
    return commitTransactions(
        getLedger(ledger).removals().stream()
            .map(removal -> createPresence(removal.member()))
            .toArray(Transaction[]::new));
  }

  Transaction.RequestEpoch createRequest(int ledger, int signer, EpochRequest.Kind kind) {
    int epoch =
        kind == EpochRequest.Kind.RENEW
            ? getNewestEpoch(ledger).epoch()
            : getLedger(ledger).currentEpoch();
    EpochRequest request = new EpochRequest(ledger, epoch, signer, kind);
    return new Transaction.RequestEpoch(request, getSigner(signer).signRecord(request));
  }

  Transaction.AcceptSeats createAcceptance(int ledger, int epoch, int member) {
    return new Transaction.AcceptSeats(
        List.of(Lottery.acceptSeat(getSigner(member), member, ledger, epoch)));
  }

  Transaction.Reveal createReveal(int ledger, int member) {
    int epoch = getVacancy(ledger).epoch();
    return new Transaction.Reveal(
        ledger,
        epoch,
        List.of(
            new RevealedSecret(member, Lottery.deriveSecret(getSigner(member), ledger, epoch))));
  }

  Transaction.Succeed createSucceed(int ledger, int rank, boolean accepts) {
    Vacancy vacancy = getVacancy(ledger);
    Succession succession =
        new Succession(ledger, vacancy.epoch(), vacancy.ranking().get(rank), accepts);
    return new Transaction.Succeed(
        succession, getSigner(succession.operator()).signRecord(succession));
  }

  Header createHandoverHeader(int ledger, int nextEpoch) {
    return createHeader(
        ledger,
        requireNonNull(getCurrentEpoch(ledger).start()).height() + 100,
        IDLE_TOTALS,
        Hash.ZERO,
        nextEpoch);
  }

  Transaction.AddCertificate createHandover(int ledger) {
    return new Transaction.AddCertificate(
        certifyHeader(createHandoverHeader(ledger, getLedger(ledger).pendingEpoch())));
  }

  /**
   * Returns a majority's verdict on update, with the proposal of proposer and the voters' votes.
   */
  Transaction.InvalidUpdate createVerdict(FraudVerdict verdict, int proposer, int... voters) {
    UpdateId update = verdict.invalidUpdate();
    EpochRecord epoch = getEpoch(update.ledger(), update.epoch());
    return new Transaction.InvalidUpdate(
        verdict,
        signByMembers(epoch, epoch.getThresholds().majority(), verdict),
        Stream.concat(
                Stream.of(createAttestation(proposer, Attestation.Kind.PROPOSE, update)),
                IntStream.of(voters)
                    .mapToObj(voter -> createAttestation(voter, Attestation.Kind.VOTE, update)))
            .toList());
  }

  /** Lets every member reveal, unless the ranking is drawn. */
  void drawRanking(int ledger) {
    if (getVacancy(ledger).rankedAt() == 0) {
      listMembers(ledger).forEach(member -> submitValid(createReveal(ledger, member)));
      createBlock();
    }
  }

  /** Hands a vacated ledger over to the lottery's winner, and returns the winner. */
  int reassignLedger(int ledger) {
    drawRanking(ledger);
    commitTransactions(createSucceed(ledger, 0, true));
    commitTransactions(createHandover(ledger));
    return getCurrentEpoch(ledger).operator();
  }

  /** Returns the members of the next epoch. */
  List<Integer> listSeats(int ledger) {
    return getNewestEpoch(ledger).listMembers();
  }

  EpochRecord getNewestEpoch(int ledger) {
    return getEpoch(
        ledger, Math.max(getLedger(ledger).currentEpoch(), getLedger(ledger).pendingEpoch()));
  }

  Vacancy getVacancy(int ledger) {
    return requireNonNull(getLedger(ledger).vacancy());
  }

  long getHeight() {
    return follower.getHeight();
  }

  Transaction.ApprovePayout createApproval(
      int ledger, Transaction.Withdrawal withdrawal, int member) {
    Result.WalletEntry entry = (Result.WalletEntry) withdrawal.proof().result();
    int epoch = getLedger(ledger).currentEpoch();
    Signature signature =
        getSigner(member).signRecord(new PayoutApproval(ledger, epoch, entry.computeHash()));
    return new Transaction.ApprovePayout(
        ledger, epoch, entry, List.of(new NodeSignature(member, signature)));
  }
}
