package org.tarnwell.replication.consensus;

import static org.assertj.core.api.Assertions.assertThat;
import static org.tarnwell.protocol.update.Attestation.Kind.PREVOTE;
import static org.tarnwell.protocol.update.Attestation.Kind.VOTE;
import static org.tarnwell.replication.consensus.SigningRulesTest.createForkedHeader;
import static org.tarnwell.replication.consensus.SigningRulesTest.createLock;
import static org.tarnwell.replication.consensus.SigningRulesTest.createView;
import static org.tarnwell.replication.consensus.SigningRulesTest.listHeights;

import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.UpdateId;

/** Member 1 of 5 echoes to members 5 and 4, and waits for members 2 and 3. Operator 0 leads. */
class EchoRulesTest {
  private final MemoryLog log = new MemoryLog();
  private SigningRules rules = SigningRulesTest.createRules(log, 1, EpochState.INITIAL);

  EchoRulesTest() {
    syncState();
  }

  /** Takes the effects and completes their sync. */
  private Ready syncState() {
    Ready ready = rules.takeReady();
    rules.onSynced(rules.getState());
    return ready;
  }

  private void applyPeerEchoes(UpdateId update) {
    List.of(2, 3).forEach(peer -> rules.applyEcho(peer, update));
  }

  private void restartNode() {
    rules = SigningRulesTest.createRules(log, 1, rules.getState());
  }

  private static Header createChild(Header parent, int fork) {
    return MemoryLog.createHeader(1, parent.height() + 1, parent.computeId().hash(), fork, 0);
  }

  private boolean isEchoed(Header header) {
    return header.computeId().equals(rules.echoProposal(0, header));
  }

  @Test
  void echoesToThePrecedingSeats() {
    assertThat(rules.listEchoRecipients()).containsExactly(5, 4);
  }

  @ParameterizedTest
  @CsvSource({"2,3,1", "2,4,0", "3,5,0", "2,0,0"})
  void prevotesOnlyAfterTheEchoesOfTheFollowingSeats(int first, int second, long expectedHeight) {
    log.appendUpdates(1, 0);
    List.of(first, second).forEach(peer -> rules.applyEcho(peer, log.getId()));
    assertThat(listHeights(syncState(), PREVOTE)).hasSize((int) expectedHeight);
    assertThat(rules.getPrevotedHeight()).isEqualTo(expectedHeight);
  }

  @Test
  void countsAnEchoForItsAncestorsOnlyOnceTheLogHoldsIt() {
    log.appendUpdates(2, 0);
    applyPeerEchoes(createForkedHeader(2).computeId());
    applyPeerEchoes(log.createNext(1, 0, 0).computeId());
    assertThat(listHeights(syncState(), PREVOTE)).isEmpty();
    log.appendUpdates(2, 0);
    Ready ready = syncState();
    assertThat(listHeights(ready, PREVOTE)).containsExactly(1L, 2L, 3L);
    assertThat(Objects.requireNonNull(ready.state()).echoes())
        .isEqualTo(new EpochState.Echoes(3, 15));
  }

  @Test
  void prevotesNoUpdateThatConflictsWithItsOwnEcho() {
    assertThat(isEchoed(log.createNext(1, 1, 0))).isTrue();
    log.appendUpdates(1, 0);
    applyPeerEchoes(log.getId());
    Ready ready = syncState();
    assertThat(ready.echo()).isNull();
    assertThat(ready.attestations()).isEmpty();
  }

  @Test
  void votesWithoutEchoesAndCountsNoVoteAsAPrevote() {
    log.appendUpdates(1, 0);
    rules.requestLock(1);
    assertThat(listHeights(syncState(), VOTE)).containsExactly(1L);
    assertThat(rules.getPrevotedHeight()).isZero();
  }

  @ParameterizedTest
  @CsvSource({"1,false,1", "2,false,0", "1,true,0"})
  void prevotesAfterItsVoteOnlyIfTheUpdateIsOverdueAndCheckable(
      long requestedHeight, boolean isLockRequired, int expectedCount) {
    log.appendUpdates(1, 0);
    syncState();
    rules.requestLeaderLock(requestedHeight);
    assertThat(listHeights(syncState(), VOTE)).containsExactly(1L);
    if (isLockRequired) {
      rules.requireLock(1);
    }
    assertThat(listHeights(syncState(), PREVOTE)).isEmpty();
    applyPeerEchoes(log.getId());
    assertThat(listHeights(syncState(), PREVOTE)).hasSize(expectedCount);
  }

  @Test
  void echoesOnlyTheLeadersChildOfItsLastEchoInEveryView() {
    Header first = log.createNext(1, 0, 0);
    assertThat(rules.echoProposal(2, first)).isNull();
    assertThat(isEchoed(log.createNext(2, 0, 0))).isFalse();
    assertThat(isEchoed(MemoryLog.createHeader(1, 2, first.parent(), 0, 0))).isFalse();
    assertThat(isEchoed(first)).isTrue();
    rules.enterView(createView(6));
    rules.startView(rules.createSuffix());
    Header rival = log.createNext(1, 1, 0);
    assertThat(List.of(isEchoed(rival), isEchoed(createChild(rival, 1)))).containsOnly(false);
    assertThat(isEchoed(createChild(first, 1))).isTrue();
  }

  @Test
  void echoesFetchedUpdatesAndRepeatsTheLastUntilItIsCommitted() {
    log.appendUpdates(2, 0);
    assertThat(syncState().echo()).isEqualTo(log.getId());
    assertThat(syncState().echo()).isNull();
    assertThat(rules.findOpenEcho()).isEqualTo(log.getId());
    rules.applyProof(log.certifyUpdate(2));
    assertThat(rules.findOpenEcho()).isNull();
  }

  @ParameterizedTest
  @EnumSource
  void echoesNothingAfter(SigningRulesTest.Stop stop) {
    stop.action.accept(rules);
    assertThat(isEchoed(log.createNext(1, 0, 0))).isFalse();
    log.appendUpdates(1, 0);
    assertThat(syncState().echo()).isNull();
  }

  @Test
  void leavesItsLastEchoOnlyForASyncedProofOfAnotherChain() {
    Header rival = log.createNext(1, 1, 0);
    assertThat(isEchoed(log.createNext(1, 0, 0))).isTrue();
    rules.applyProof(createLock(rival));
    rules.takeReady();
    assertThat(isEchoed(createChild(rival, 1))).isFalse();
    syncState();
    assertThat(isEchoed(createChild(rival, 1))).isTrue();
  }

  @Test
  void keepsItsLastEchoAfterAProofOfAnAncestor() {
    log.appendUpdates(2, 0);
    syncState();
    rules.applyProof(createLock(log.getHeader(1)));
    syncState();
    assertThat(isEchoed(createChild(log.getHeader(1), 1))).isFalse();
    assertThat(isEchoed(log.createNext(1, 0, 0))).isTrue();
  }

  @Test
  void echoesAtMost12PastItsSyncedSignature() {
    log.appendUpdates(30, 0);
    applyPeerEchoes(log.getId());
    assertThat(rules.takeReady().echo()).isEqualTo(log.findId(12));
    assertThat(rules.takeReady().echo()).isNull();
    rules.onSynced(rules.getState());
    assertThat(rules.takeReady().echo()).isEqualTo(log.findId(24));
  }

  @Test
  void echoesNothingBeforeItsLimitIsSynced() {
    rules = SigningRulesTest.createRules(log, 1, EpochState.INITIAL);
    assertThat(rules.takeReady().needsSync()).isTrue();
    assertThat(isEchoed(log.createNext(1, 0, 0))).isFalse();
  }

  @Test
  void votesInsteadAfterARestartUntilASyncedProofReachesItsLimit() {
    restartNode();
    log.appendUpdates(12, 0);
    applyPeerEchoes(log.getId());
    rules.applyProof(createLock(log.getHeader(11)));
    assertThat(listHeights(syncState(), VOTE)).isEqualTo(listHeights(1, 12));
    assertThat(syncState().echo()).isNull();
    restartNode();
    rules.applyProof(createLock(log.getHeader(12)));
    rules.takeReady();
    assertThat(isEchoed(log.createNext(1, 0, 0))).isFalse();
    syncState();
    assertThat(isEchoed(log.createNext(1, 0, 0))).isTrue();
  }

  @Test
  void keepsItsPrevotedHeightAcrossARestartAndLowersItWithTheLog() {
    log.appendUpdates(4, 0);
    applyPeerEchoes(log.getHeader(3).computeId());
    syncState();
    restartNode();
    assertThat(rules.getPrevotedHeight()).isEqualTo(3);
    log.truncateLog(1);
    rules.onLogTruncated(1);
    log.appendUpdates(3, 1);
    assertThat(rules.getPrevotedHeight()).isEqualTo(1);
  }

  @Test
  void countsTheLogOfAnEarlierFormatAsPrevoted() {
    log.appendUpdates(2, 0);
    rules = SigningRulesTest.createRules(log, 1, EpochState.INITIAL);
    assertThat(rules.getPrevotedHeight()).isEqualTo(2);
  }
}
