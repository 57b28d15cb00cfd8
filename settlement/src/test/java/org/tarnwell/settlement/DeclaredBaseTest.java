package org.tarnwell.settlement;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.api.HeldUpdate;
import org.tarnwell.protocol.api.Offer;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.api.SelectionStatus;
import org.tarnwell.protocol.api.UpdateLink;
import org.tarnwell.protocol.chain.BaseDeclaration;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.PayoutApproval;
import org.tarnwell.protocol.chain.SelectedBase;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedSelection;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.chain.VoidHead;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.HeaderProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;

/** Ledger 0 has operator 0 and members 1 to 3. Each handover is 100 updates after the last. */
class DeclaredBaseTest {
  private TestNetwork network = TestNetwork.createNetwork(3);
  private final Header base = network.createHeader(0, 10);

  private void endEpoch() {
    int signer = network.getLedger(0).currentEpoch() % 3 + 1;
    network.commitTransactions(network.createRequest(0, signer, EpochRequest.Kind.RENEW));
    network.commitTransactions(network.createHandover(0));
  }

  /** The node has header as its certified head, and has selected it. */
  private HeldUpdate createAnswer(int operator, Header header) {
    return createAnswer(operator, header, header.height(), List.of(), List.of());
  }

  private HeldUpdate createAnswer(
      int operator,
      Header header,
      long storedHeight,
      List<UpdateLink> links,
      List<UpdateLink> rejectedLinks) {
    SelectedBase selection = new SelectedBase(header.computeId(), network.getHeight());
    return new HeldUpdate(
        operator,
        header,
        null,
        header.computeId(),
        storedHeight,
        new Offer(List.of(), links, List.of()),
        new SelectionStatus(
            new SignedSelection(
                selection, operator, network.getSigner(operator).signRecord(selection)),
            header.height(),
            List.of(header),
            List.of(),
            rejectedLinks,
            List.of(),
            false));
  }

  private VoidPayouts readPayouts(Header header) {
    VoidPayouts payouts = new VoidPayouts(0, header);
    network.follower.blocks.stream().skip(payouts.getNextHeight() - 1).forEach(payouts::addBlock);
    return payouts;
  }

  private Transaction.DeclareBase createDeclaration(Header header) {
    return createDeclaration(header, null, header);
  }

  private Transaction.DeclareBase createDeclaration(
      Header header, @Nullable HeaderProof proof, Header selected) {
    return network.chain.createBaseDeclaration(
        requireNonNull(network.getCurrentEpoch(0).start()),
        readPayouts(header),
        proof,
        network.selectBase(network.getCurrentEpoch(0), selected.computeId(), network.getHeight()));
  }

  private Transaction.DeclareBase replaceWithdrawals(
      Transaction.DeclareBase valid, List<Result> withdrawals) {
    BaseDeclaration old = valid.declaration();
    BaseDeclaration declaration =
        new BaseDeclaration(
            old.lostBase(), old.base(), withdrawals, old.withdrawn(), old.chainHeight());
    return new Transaction.DeclareBase(
        declaration,
        valid.proof(),
        network.chainSigner.signRecord(declaration),
        valid.selections());
  }

  private static List<Long> listVoidAmounts(Block block) {
    return block.vaultEvents().stream()
        .filter(event -> event.kind() == VaultEvent.Kind.VOID_WITHDRAWAL)
        .map(VaultEvent::amount)
        .toList();
  }

  private static HeldUpdate createEmptyAnswer(int operator) {
    return new HeldUpdate(operator, null, null, UpdateId.createOrigin(0), 0, Offer.EMPTY, null);
  }

  /** A node above 3 that answers omits holds nothing. */
  private BaseSearch searchBase(Map<Integer, HeldUpdate> answers, Integer... ignoredHolders) {
    BaseSearch search = network.chain.beginBaseSearch(0, List.of(ignoredHolders));
    while (!search.listQueries().isEmpty()) {
      search
          .listQueries()
          .forEach(
              query ->
                  search.addAnswer(
                      query,
                      answers.getOrDefault(
                          query.node(),
                          query.node() > 3 ? createEmptyAnswer(query.node()) : null)));
    }
    return search;
  }

  @Test
  void emptiesTheEpochsAfterTheBaseAndKeepsTheirChainHeights() {
    Transaction.Withdrawal unpaid = network.createWithdrawal(0, 11, 7, 30);
    endEpoch();
    Transaction.Withdrawal unpaidInNextEpoch = network.createWithdrawal(0, 101, 7, 30);
    endEpoch();
    EpochRecord before = network.getEpoch(0, 2);

    Block block = network.commitTransactions(createDeclaration(base));

    assertThat(block.vaultEvents())
        .containsExactly(new VaultEvent(0, VaultEvent.Kind.BASE_DECLARED, 0, null, null));
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(base.computeId());
    assertThat(network.getCurrentEpoch(0).registeredAt()).isEqualTo(block.height());
    assertThat(network.getEpoch(0, 1).start()).isEqualTo(UpdateId.createOrigin(0));
    assertThat(List.of(1, 2, 3))
        .allSatisfy(
            epoch -> assertThat(network.getEpoch(0, epoch).end()).isEqualTo(base.computeId()));
    assertThat(network.getEpoch(0, 2).start()).isEqualTo(base.computeId());
    assertThat(network.getEpoch(0, 2))
        .usingRecursiveComparison()
        .ignoringFields("start", "end")
        .isEqualTo(before);
    network.submitInvalid(unpaid);
    network.submitInvalid(unpaidInNextEpoch);
  }

  @Test
  void changesArchivedEpochsOnlyWithTheNextSnapshot() {
    endEpoch();
    endEpoch();
    ChainArchive archive = ChainArchive.createInMemory();
    Verifier verifier = new Verifier(network.scheme, network.networkId);
    network.checksReplay = false;
    network.chain =
        Chain.restoreChain(network.chain.createSnapshot(), archive, network.chainSigner, verifier);
    network.chain.archiveRecords();
    byte[] snapshot = network.chain.createSnapshot();

    network.submitValid(createDeclaration(base));
    SignedBlock block = network.chain.createBlock(0);
    Chain restarted = Chain.restoreChain(snapshot, archive, network.chainSigner, verifier);
    assertThat(requireNonNull(restarted.getReader().findEpoch(0, 1)).end())
        .isNotEqualTo(base.computeId());
    restarted.replayBlock(block);
    restarted.archiveRecords();

    assertThat(requireNonNull(restarted.getReader().findEpoch(0, 1)).end())
        .isEqualTo(base.computeId());
  }

  @Test
  void listsEachPaidWithdrawalAfterTheBaseOnce() {
    network.commitTransactions(
        network.createWithdrawal(0, 5, 7, 5),
        network.createWithdrawal(0, 10, 7, 10),
        network.createWithdrawal(0, 11, 7, 11),
        network.createWithdrawal(1, 12, 7, 12));
    Transaction.Withdrawal approved = network.createWithdrawal(0, 13, 7, 13, 2);
    network.commitTransactions(
        network.createApproval(0, approved, 1), network.createApproval(0, approved, 2));
    endEpoch();

    Block first = network.commitTransactions(createDeclaration(base));
    Block second = network.commitTransactions(createDeclaration(createFirstEpochHeader(5)));

    assertThat(listVoidAmounts(first)).containsExactly(11L, 13L);
    assertThat(first.vaultEvents().get(1))
        .isEqualTo(
            new VaultEvent(
                0,
                VaultEvent.Kind.VOID_WITHDRAWAL,
                11,
                network.getKey(7),
                network.getKey(99),
                new UUID(0, 11)));
    assertThat(listVoidAmounts(second)).containsExactly(10L);
  }

  /**
   * A returning operator can extend an abandoned branch past the heights and times of paid
   * withdrawals.
   */
  @Test
  void listsThePaidWithdrawalsOfAnotherBranchThanTheUnprovenBase() {
    Transaction.Withdrawal kept = network.createWithdrawal(0, 11, 7, 11);
    network.commitTransactions(kept, network.createWithdrawal(0, 12, 7, 12));
    VoidPayouts payouts =
        new VoidPayouts(
            0,
            base,
            List.of(
                kept.proof().header().getHeader(),
                createFirstEpochHeader(12),
                createFirstEpochHeader(13)),
            List.of());
    network.follower.blocks.stream().skip(payouts.getNextHeight() - 1).forEach(payouts::addBlock);

    assertThat(payouts.listEntries(23))
        .extracting(entry -> ((Result.Posting) entry).amount())
        .containsExactly(12L);
  }

  private Header createFirstEpochHeader(long height) {
    return new Header(
        0, 1, height, Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, base.totals(), 0);
  }

  @Test
  void countsAnApprovedPayoutWithTheTimeOfTheBaseOnlyIfTheBaseCannotExplainIt() {
    Transaction.Withdrawal approved = network.createWithdrawal(0, 13, 7, 13);
    network.commitTransactions(
        network.createApproval(0, approved, 1), network.createApproval(0, approved, 2));
    Header afterWithdrawal =
        network.createHeader(0, 13, new Totals(0, 0, 0, 0, 0, 0, 13), Hash.ZERO, 0);
    endEpoch();

    assertThat(createDeclaration(base).declaration().withdrawals()).hasSize(1);
    assertThat(createDeclaration(afterWithdrawal).declaration().withdrawals()).isEmpty();
  }

  @Test
  void listsMoreWithdrawalsThanOneDeclarationHoldsInSteps() {
    network.checksReplay = false;
    int count = DeclaredBases.MAX_WITHDRAWALS + 1;
    for (int index = 1; index <= count; index++) {
      network.submitValid(network.createWithdrawal(0, base.height() + index, 7, 1));
      if (index % 50 == 0 || index == count) {
        network.createBlock();
      }
    }
    network.commitTransactions(network.createRequest(0, 1, EpochRequest.Kind.RENEW));
    network.commitTransactions(
        new Transaction.AddCertificate(
            network.certifyHeader(
                network.createHeader(0, 2L * count, base.totals(), Hash.ZERO, 2))));
    Transaction.DeclareBase whole = createDeclaration(base);
    assertThat(network.submitInvalid(whole)).isEqualTo(ProblemCode.TOO_LARGE);

    HeaderProof intermediate =
        requireNonNull(network.chain.findIntermediateBase(whole.declaration(), readPayouts(base)));
    Block first =
        network.commitTransactions(createDeclaration(intermediate.getHeader(), intermediate, base));
    Transaction.DeclareBase rest = createDeclaration(base);
    assertThat(network.chain.findIntermediateBase(rest.declaration(), readPayouts(base))).isNull();
    Block second = network.commitTransactions(rest);

    assertThat(listVoidAmounts(first).size() + listVoidAmounts(second).size()).isEqualTo(count);
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(base.computeId());
  }

  @Test
  void refusesADeclarationThatIsForgedOutdatedOrRepeated() {
    Transaction.Withdrawal late = network.createWithdrawal(0, 11, 7, 11);
    endEpoch();
    Transaction.DeclareBase outdated = createDeclaration(base);
    network.commitTransactions(late);
    Transaction.DeclareBase valid = createDeclaration(base);
    Result paid = late.proof().result();

    assertThat(network.submitInvalid(outdated)).isEqualTo(ProblemCode.CONFLICT);
    assertThat(
            network.submitInvalid(
                new Transaction.DeclareBase(
                    valid.declaration(),
                    valid.proof(),
                    network.getSigner(1).signRecord(valid.declaration()))))
        .isEqualTo(ProblemCode.BAD_SIGNATURE);
    network.submitInvalid(
        new Transaction.DeclareBase(valid.declaration(), null, valid.signature()));
    network.submitInvalid(replaceWithdrawals(valid, List.of(paid, paid)));
    network.submitInvalid(
        replaceWithdrawals(valid, List.of(network.createWithdrawal(0, 12, 7, 1).proof().result())));
    network.commitTransactions(valid);
    assertThat(network.submitInvalid(valid)).isEqualTo(ProblemCode.CONFLICT);
  }

  /** After their fence, the members may have obtained the lost base and voted again. */
  @Test
  void refusesExpiredSelectionsAndAnotherBase() {
    endEpoch();
    Transaction.DeclareBase expired = createDeclaration(base);
    network.createBlocks(SelectedBase.FENCE_BLOCKS);

    assertThat(network.submitInvalid(expired)).isEqualTo(ProblemCode.CONFLICT);
    network.submitInvalid(
        createDeclaration(network.createHeader(0, 10, base.totals(), Hash.ZERO, 7), null, base));
    network.submitInvalid(createDeclaration(createFirstEpochHeader(20), null, base));
  }

  @Test
  void refusesADeclarationOnceTheCurrentEpochHasCommitted() {
    endEpoch();
    Transaction.DeclareBase declaration = createDeclaration(base);
    network.commitTransactions(network.createAnchor(0, 101, 5, 0, 100));

    assertThat(network.submitInvalid(declaration)).isEqualTo(ProblemCode.CONFLICT);
  }

  @Test
  void poolReturnsWhatVoidAnchorsPaid() {
    network.commitTransactions(network.createAnchor(0, 50, 70, 0, 100));
    endEpoch();
    network.commitTransactions(createDeclaration(base));

    Block block = network.commitTransactions(network.createAnchor(0, 11, 20, 0, 100));

    assertThat(block.poolBalance()).isEqualTo(20);
    assertThat(block.vaultEvents()).isEmpty();
    assertThat(network.getLedger(0).vault().paidToPool()).isEqualTo(20);
    assertThat(network.getLedger(0).vault().balance())
        .isEqualTo(TestNetwork.ALLOCATED + TestNetwork.LIQUIDITY - 20);
  }

  @Test
  void refusesToPayARepeatedWithdrawal() {
    Result repeated =
        new Result.WalletEntry(
            network.getKey(99),
            1,
            Hash.ZERO,
            1,
            EntryType.WITHDRAWAL,
            5,
            0,
            0,
            new UUID(0, 1),
            new Address(0, network.getKey(7)),
            0,
            "Repeated");
    PayoutApproval approval = new PayoutApproval(0, 1, repeated.computeHash());

    assertThat(
            requireNonNull(
                    network.chain.submitTransaction(
                        new Transaction.ApprovePayout(
                            0,
                            1,
                            repeated,
                            network.signByMembers(network.getCurrentEpoch(0), 2, approval))))
                .detail())
        .contains("payable");
  }

  @Test
  void approvalOfARepairNeedsTheChainsKey() {
    VoidHead head = new VoidHead(1, network.networkId);
    Transaction.ApproveRepair valid = network.chain.createRepairApproval(0, head);

    assertThat(
            network.submitInvalid(
                new Transaction.ApproveRepair(
                    valid.approval(), network.getSigner(0).signRecord(valid.approval()))))
        .isEqualTo(ProblemCode.BAD_SIGNATURE);
    assertThat(network.commitTransactions(valid).vaultEvents())
        .containsExactly(
            new VaultEvent(0, VaultEvent.Kind.REPAIR_APPROVED, 0, null, null, null, head));
    network.createBlocks(Declarations.EXPIRY_BLOCKS);
    network.submitInvalid(valid);
  }

  @Test
  void searchWaitsForEveryHolder() {
    Header later = createFirstEpochHeader(20);
    endEpoch();
    assertThat(
            searchBase(Map.of(1, createAnswer(1, base), 2, createAnswer(2, base)), 0, 3)
                .listObstacles())
        .singleElement()
        .asString()
        .contains("may fetch");
    network.createBlocks(BaseSearch.MIN_WAIT_BLOCKS);
    Map<Integer, HeldUpdate> answers =
        new HashMap<>(
            Map.of(1, createAnswer(1, base), 2, createAnswer(2, base), 3, createAnswer(3, later)));
    assertThat(searchBase(answers).listObstacles())
        .containsExactly(
            "operator=0 does not answer, and may hold the base",
            "operator=3 holds committed updates through height=20");
    answers.put(0, createAnswer(0, base, base.height() + 1, List.of(), List.of()));
    assertThat(searchBase(answers, 3).listObstacles())
        .singleElement()
        .asString()
        .contains("replaced store");

    answers.put(9, createAnswer(9, later));
    assertThat(searchBase(answers, 0, 3).listObstacles())
        .singleElement()
        .asString()
        .startsWith("operator=9 holds")
        .contains("salvage");

    BaseSearch search = searchBase(answers, 0, 3, 9);
    assertThat(search.listObstacles()).isEmpty();
    assertThat(search.createVoidPayouts().getBase()).isEqualTo(base.computeId());
  }

  @Test
  void offeredUpdateIsAnObstacleUnlessAMajorityRejectsIt() {
    List<UpdateLink> links =
        List.of(new UpdateLink(createFirstEpochHeader(11).computeId(), base.computeId().hash()));
    endEpoch();
    network.createBlocks(BaseSearch.MIN_WAIT_BLOCKS);
    Map<Integer, HeldUpdate> answers = new HashMap<>();
    answers.put(0, createAnswer(0, base, 10, links, List.of()));
    answers.put(
        1, createAnswer(1, base, 10, List.of(), List.of(links.getFirst(), links.getFirst())));
    answers.put(2, createAnswer(2, base));
    answers.put(3, createAnswer(3, base));
    assertThat(searchBase(answers).listObstacles())
        .singleElement()
        .asString()
        .startsWith("operator=0 stores updates through height=11");

    answers.put(2, createAnswer(2, base, 11, links, links));
    assertThat(searchBase(answers).listObstacles()).isEmpty();
  }

  @Test
  void minorityCanNeitherChooseNorInvalidateTheBase() {
    endEpoch();
    network.createBlocks(BaseSearch.MIN_WAIT_BLOCKS);
    Header start =
        new Header(
            0, 1, 100, Hash.ZERO, 1, Hash.ZERO, Hash.ZERO, Hash.ZERO, Hash.ZERO, base.totals(), 2);
    HeldUpdate lie = createAnswer(1, createFirstEpochHeader(5));
    HeldUpdate impersonation =
        new HeldUpdate(3, lie.header(), null, lie.head(), 5, Offer.EMPTY, lie.selection());

    assertThat(
            searchBase(
                    Map.of(
                        1,
                        createAnswer(1, base),
                        2,
                        createAnswer(2, start),
                        3,
                        createAnswer(3, start)))
                .isBaseMissing())
        .isFalse();
    assertThat(
            searchBase(Map.of(1, lie, 2, createAnswer(2, base), 3, impersonation)).listSelections())
        .isEmpty();
    assertThat(
            searchBase(Map.of(1, lie, 2, createAnswer(2, base), 3, createAnswer(3, base)))
                .createVoidPayouts()
                .getBase())
        .isEqualTo(base.computeId());
  }

  /** Node 0 may have returned since its declaration, and a salvage may have given node 5 a copy. */
  @Test
  void searchGivesUpOnlyTheSilentNodesThatItNames() {
    endEpoch();
    network.commitTransactions(network.chain.createDeclaration(List.of(0), false, true));
    network.createBlocks(BaseSearch.MIN_WAIT_BLOCKS);
    Map<Integer, HeldUpdate> answers = new HashMap<>();
    network
        .getCurrentEpoch(0)
        .listMembers()
        .forEach(member -> answers.put(member, createAnswer(member, base)));
    answers.put(5, null);

    assertThat(searchBase(answers).listObstacles())
        .containsExactly(
            "operator=0 does not answer, and may hold the base",
            "operator=5 does not answer, and may hold the base");
    assertThat(searchBase(answers, 0, 5).listObstacles()).isEmpty();
  }

  /**
   * If two of the three signers lie, they form a vote threshold with the two members that are not
   * fenced.
   */
  @Test
  void selectionsFenceAnHonestMemberOfEveryVoteThreshold() {
    network = TestNetwork.createNetwork(5);
    Header lower = network.createHeader(0, 10);
    endEpoch();
    network.createBlocks(BaseSearch.MIN_WAIT_BLOCKS);
    Map<Integer, HeldUpdate> answers = new HashMap<>();
    List.of(1, 2, 3).forEach(member -> answers.put(member, createAnswer(member, lower)));
    List.of(4, 5).forEach(member -> answers.put(member, createEmptyAnswer(member)));

    assertThat(searchBase(answers, 0).isSelecting()).isTrue();
    assertThat(searchBase(answers, 0, 5).listObstacles())
        .containsExactly("operator=4 has not selected the base, and may still vote");
    assertThat(searchBase(answers, 0, 4, 5).listObstacles()).as("a minority withholds").isEmpty();
    answers.put(4, createAnswer(4, lower));
    BaseSearch search = searchBase(answers, 0);
    assertThat(search.listObstacles()).isEmpty();

    Transaction.DeclareBase declaration =
        network.chain.createBaseDeclaration(
            search.getAwaitedBase(), readPayouts(lower), null, search.listSelections());
    assertThat(declaration.selections())
        .hasSizeGreaterThanOrEqualTo(
            network.getCurrentEpoch(0).getThresholds().agreementThreshold());
    network.commitTransactions(declaration);
    assertThat(network.getCurrentEpoch(0).start()).isEqualTo(lower.computeId());
  }
}
