package org.tarnwell.lab.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.lab.simulator.coalition.Strategy;
import org.tarnwell.lab.simulator.fault.FaultInjector.DiskImage;
import org.tarnwell.lab.simulator.runtime.SimulatedNetwork;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.ledger.Admission;
import org.tarnwell.ledger.Execution;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelCursor;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.RepairStep;
import org.tarnwell.replication.message.ChannelScan;
import org.tarnwell.replication.message.PeerMessage;

/**
 * Ledger 0 has lost a debit of 5 that ledger 4 credited, and holds that channel. Members of either
 * ledger then lie about it.
 */
class DishonestRepairTest extends LostCommitFixture {
  /** What a dishonest replica of ledger 4 makes of each page. */
  enum PageForgery {
    CHANGED_AMOUNT,
    OMITTED_MESSAGES,
    ENDLESS_SCAN,
    SILENCE
  }

  private SimulatedNetwork.MessageFilter withheldCursors = (_, _, _) -> false;
  private long unrepairedBalance;

  @BeforeEach
  void loseDebit() {
    List<DiskImage> images = captureDisks();
    completePayment(0, 4);
    withheldCursors = withholdRepair();
    voidUpdatesAfter(images);
    unrepairedBalance = scenario.getBalance(0);
  }

  private List<Integer> listPeerMembers() {
    return scenario.world.getChain().getCurrentEpoch(4).listMembers();
  }

  private Ledger getPeerState() {
    return scenario.simulation.getInvariants().getDurability().getReferenceLedger(4);
  }

  private ChannelCursor getTrueCursor() {
    return getPeerState()
        .getCursor(
            0, scenario.world.getChain().getCurrentEpoch(4).epoch(), getState().getHeldAt(4));
  }

  private PeerMessage signCursor(int node, ChannelCursor cursor) {
    return new PeerMessage.SignedCursor(
        0, cursor, scenario.world.getNode(node).getSigner().signRecord(cursor));
  }

  private void forgeCursors(List<Integer> nodes, ChannelCursor cursor) {
    for (int node : nodes) {
      forgeMessages(
          node,
          (_, message) ->
              message instanceof PeerMessage.SignedCursor answer && answer.cursor().ledger() == 4
                  ? signCursor(node, cursor)
                  : message);
    }
    restoreMessages(withheldCursors);
  }

  private ChannelCursor createCursor(long inboundSequence, Hash inboundHead) {
    ChannelCursor actual = getTrueCursor();
    return new ChannelCursor(
        4, actual.epoch(), 0, actual.chainHeight(), inboundSequence, inboundHead, 0, Hash.ZERO, 0);
  }

  private ChannelMessage createDebit(long sequence) {
    return new ChannelMessage(
        sequence,
        0,
        new ChannelMessage.Credit(
            scenario.getWallet(0).key(), scenario.getWallet(4).key(), new UUID(0, 1), 1000, ""));
  }

  private ChannelCursor createCursorWithInventedDebit() {
    return createCursor(
        2,
        Hashing.combineHashes(getTrueCursor().inboundHead(), Hashing.hashRecord(createDebit(2))));
  }

  private void assertRepairedOnce() {
    awaitRepair();
    assertThat(scenario.getBalance(0)).isEqualTo(unrepairedBalance - 5 - getFee(0));
  }

  @Test
  void minorityThatUnderstatesTheCursorReleasesNothing() {
    forgeCursors(listPeerMembers().subList(0, 1), createCursor(0, Hash.ZERO));
    assertRepairedOnce();
  }

  @Test
  void oneNodeWithTheVoidCertificateSuffices() {
    for (int node : List.of(4, 5, 6)) {
      forgeMessages(
          node,
          (_, message) ->
              message instanceof PeerMessage.VoidHeadProof answer
                  ? new PeerMessage.VoidHeadProof(0, 4, answer.proof(), List.of(Hash.ZERO))
                  : message);
    }
    restoreMessages(withheldCursors);
    assertRepairedOnce();
  }

  /** Two of the three members forge, so each replica must reach the third. */
  @ParameterizedTest
  @EnumSource
  void oneHonestServerSuffices(PageForgery forgery) {
    List<PeerMessage> forgedPages = new ArrayList<>();
    int leader = awaitLeader(0);
    List<Integer> members = listPeerMembers();
    for (int offset = 0; offset < 2; offset++) {
      forgeMessages(
          members.get((leader + offset) % members.size()),
          (_, message) -> {
            if (!(message instanceof PeerMessage.MessagePage page)) {
              return message;
            }
            forgedPages.add(page);
            return forgePage(page, forgery);
          });
    }
    restoreMessages(withheldCursors);

    assertRepairedOnce();
    assertThat(forgedPages).hasSizeGreaterThan(1);
  }

  private @Nullable PeerMessage forgePage(PeerMessage.MessagePage page, PageForgery forgery) {
    return forgery == PageForgery.SILENCE
        ? null
        : new PeerMessage.MessagePage(
            0,
            4,
            page.scan(),
            forgery == PageForgery.ENDLESS_SCAN ? new ChannelScan(1, 1, 0, 0) : page.nextScan(),
            forgery == PageForgery.OMITTED_MESSAGES ? List.of() : List.of(createDebit(1)),
            List.of());
  }

  /** A memo can be as long as a peer frame, and one member chooses the page. */
  @Test
  void oversizedMemoIsNotSpooled() {
    ChannelMessage debit =
        new ChannelMessage(
            1,
            0,
            new ChannelMessage.Credit(
                scenario.getWallet(0).key(),
                scenario.getWallet(4).key(),
                new UUID(0, 1),
                5,
                "x".repeat(Limits.MAX_MEMO_BYTES + 1)));
    List<PeerMessage> forgedPages = new ArrayList<>();
    for (int member : listPeerMembers()) {
      forgeMessages(
          member,
          (_, message) ->
              message instanceof PeerMessage.MessagePage page && forgedPages.add(page)
                  ? new PeerMessage.MessagePage(
                      0, 4, page.scan(), new ChannelScan(1, 1, 0, 0), List.of(debit), List.of())
                  : message);
    }
    restoreMessages(withheldCursors);
    scenario.simulation.runUntil("repeated pages", 3, () -> forgedPages.size() > 20);

    for (int node : scenario.getEpoch().listParticipants()) {
      assertThat(listSpooledRows(node)).isEmpty();
    }
  }

  /** The true void head precedes the invented debit. */
  @Test
  void majorityCannotInventADebit() {
    List<PeerMessage.VoidHeadProof> proofs =
        scenario.recordMessages(PeerMessage.VoidHeadProof.class);
    forgeCursors(listPeerMembers(), createCursorWithInventedDebit());
    int operator = scenario.world.getChain().getCurrentEpoch(4).operator();
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add(
            (sender, recipient, message) -> {
              if (recipient == operator && message instanceof PeerMessage.FetchVoidHead) {
                scenario.injectMessage(sender, operator, new PeerMessage.FetchVoidHead(4, 0, 1));
              }
              return false;
            });
    scenario.simulation.runBlocks(5);

    assertThat(getState().isChannelHeld(4)).isTrue();
    assertThat(proofs).isNotEmpty();
    assertThat(getState().findRepairTarget(4)).isNull();
    assertThat(scenario.getBalance(0)).isEqualTo(unrepairedBalance);
    assertCredited(0, 3);
  }

  /** The void debit acknowledged nothing, so no void update can have processed the credit. */
  @Test
  void majorityCannotInventAnUnacknowledgedCredit() {
    ChannelCursor actual = getTrueCursor();
    ChannelMessage credit =
        new ChannelMessage(
            1,
            0,
            new ChannelMessage.Credit(
                scenario.getWallet(4).key(),
                scenario.getWallet(0).key(),
                new UUID(0, 1),
                2 * Topology.AMPLE_LIQUIDITY,
                ""));
    ChannelCursor forged =
        new ChannelCursor(
            4,
            actual.epoch(),
            0,
            actual.chainHeight(),
            actual.inboundSequence(),
            actual.inboundHead(),
            1,
            Hashing.combineHashes(Hash.ZERO, Hashing.hashRecord(credit)),
            0);
    for (int node : listPeerMembers()) {
      forgeMessages(
          node,
          (_, message) ->
              switch (message) {
                case PeerMessage.SignedCursor answer when answer.cursor().ledger() == 4 ->
                    signCursor(node, forged);
                case PeerMessage.MessagePage page ->
                    new PeerMessage.MessagePage(
                        0, 4, page.scan(), page.nextScan(), page.inbound(), List.of(credit));
                default -> message;
              });
    }
    restoreMessages(withheldCursors);

    assertRepairedOnce();
  }

  @Test
  void majorityThatUnderstatesTheCursorAffectsOnlyItsChannel() {
    scenario.simulation.getModel().recordCapture(scenario.world.getChain().getCurrentEpoch(4));
    forgeCursors(listPeerMembers(), createCursor(0, Hash.ZERO));
    scenario.simulation.runBlocks(3);

    assertThat(getState().isChannelHeld(4)).isFalse();
    long balance = scenario.getBalance(0);
    submitTransfer(0, 4, 100);
    scenario.simulation.runBlocks(3);
    assertThat(scenario.getBalance(0)).isEqualTo(balance);
    assertCredited(0, 3);
    assertCredited(3, 0);
  }

  @Test
  void silentPeerHoldsOnlyItsChannel() {
    assertThat(getState().listHeldPeers()).containsExactly(4);
    assertCredited(3, 0);
  }

  /** The release would let the payer keep the amount. */
  @Test
  void membersCheckTheSignaturesOfACursor() {
    List<String> events = scenario.recordEvents(ledger -> ledger == 0);
    int leader = awaitLeader(0);
    ChannelCursor cursor = createCursor(0, Hash.ZERO);
    List<NodeSignature> signatures =
        listPeerMembers().subList(0, 2).stream()
            .map(
                member ->
                    new NodeSignature(
                        member, scenario.world.getNode(0).getSigner().signRecord(cursor)))
            .toList();
    Entry repair =
        new Entry.ChannelRepair(4, new RepairStep.Cursor(cursor, signatures, null, List.of()));
    Execution execution =
        Objects.requireNonNull(
                scenario
                    .simulation
                    .startCoalition(List.of(leader), ledger -> ledger == 0, Strategy.NONE)
                    .startBranch(leader, 0))
            .proposeUpdate(List.of(repair));
    assertThat(execution.body().entries()).containsExactly(repair);
    scenario.simulation.runBlocks(5);

    assertThat(events).contains("invalid_update");
    assertThat(scenario.isConvicted(leader)).isTrue();
    assertThat(getState().isChannelHeld(4)).isTrue();
  }

  @Test
  void leaderCannotRepeatAStepOrADebitBeyondTheCursor() {
    List<PeerMessage.Propose> proposals = scenario.recordMessages(PeerMessage.Propose.class);
    SimulatedNetwork.MessageFilter pages =
        scenario.dropMessages((_, _, message) -> message instanceof PeerMessage.MessagePage);
    List<PeerMessage.MessagePage> served = scenario.recordMessages(PeerMessage.MessagePage.class);
    restoreMessages(withheldCursors);
    scenario.simulation.runUntil("a page", 3, () -> !served.isEmpty());
    scenario.simulation.runBlocks(0.1);
    ChannelMessage debit = served.getFirst().inbound().getFirst();
    assertThat(checkMessages(List.of(debit))).isEqualTo(Admission.APPLIED);
    assertThat(checkMessages(List.of(debit, createDebit(2)))).isEqualTo(Admission.INVALID);
    restoreMessages(pages);
    assertRepairedOnce();

    assertThat(proposals.stream().flatMap(propose -> propose.update().body().entries().stream()))
        .filteredOn(Entry.ChannelRepair.class::isInstance)
        .isNotEmpty()
        .allSatisfy(
            entry ->
                assertThat(
                        getState()
                            .checkRepair((Entry.ChannelRepair) entry, scenario.world.getChain()))
                    .isEqualTo(Admission.DUPLICATE));
  }

  private Admission checkMessages(List<ChannelMessage> sent) {
    return getState()
        .checkRepair(
            new Entry.ChannelRepair(4, new RepairStep.Messages(sent, List.of())),
            scenario.world.getChain());
  }

  /** Ledger 3 has declared no base, and node 0 has left ledger 0. */
  @Test
  void peerServesOnlyTheParticipantsOfALedgerWithADeclaredBase() {
    List<PeerMessage> pages = new ArrayList<>();
    int server = listPeerMembers().getFirst();
    scenario
        .world
        .getNetwork()
        .getDropFilters()
        .add((_, _, message) -> message instanceof PeerMessage.MessagePage && pages.add(message));
    ChannelScan scan = new ChannelScan(ChannelScan.HEAD, 0, 0, 0);
    List<Integer> participants = scenario.world.getChain().listParticipants(0);
    int outsider = 1;
    while (participants.contains(outsider) || outsider == server) {
      outsider++;
    }
    scenario.injectMessage(outsider, server, new PeerMessage.FetchMessages(4, 0, scan));
    scenario.injectMessage(3, server, new PeerMessage.FetchMessages(4, 3, scan));
    scenario.simulation.runBlocks(0.1);
    assertThat(pages).isEmpty();

    int participant = participants.stream().filter(node -> node != server).toList().getLast();
    scenario.injectMessage(participant, server, new PeerMessage.FetchMessages(4, 0, scan));
    scenario.simulation.runBlocks(0.1);
    assertThat(pages).hasSize(1);
  }
}
