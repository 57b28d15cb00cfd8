package org.tarnwell.replication.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class CatchUpPolicyTest {
  private final CatchUpPolicy policy = new CatchUpPolicy();

  private void appendUpdates(int resultCount, long missingCount) {
    for (int index = 0; index < 50; index++) {
      policy.onAppended(resultCount, missingCount);
    }
  }

  @Test
  void executesSmallUpdatesUpToTheUpdateLimit() {
    appendUpdates(10, 4000);
    assertThat(policy.prefersSnapshot(CatchUpPolicy.MAX_UPDATES, 1)).isFalse();
    assertThat(policy.prefersSnapshot(CatchUpPolicy.MAX_UPDATES + 1, 1)).isTrue();
  }

  @Test
  void skipsLargeUpdatesUnlessTheSnapshotCostsMore() {
    appendUpdates(6000, 200);
    assertThat(policy.prefersSnapshot(200, 50)).isTrue();
    assertThat(policy.prefersSnapshot(200, 300)).isFalse();
    assertThat(policy.prefersSnapshot(32, 1)).isFalse();
  }

  @Test
  void executesLargeUpdatesAfterASnapshotUntilItHasCaughtUp() {
    policy.onSnapshotInstalled(200);
    appendUpdates(6000, 200);
    assertThat(policy.prefersSnapshot(200, 50)).isFalse();
    policy.onAppended(6000, 0);
    assertThat(policy.prefersSnapshot(200, 50)).isTrue();
  }

  @Test
  void executesTheUpdatesThatWereCommittedDuringALongDownload() {
    policy.onSnapshotInstalled(50_000);
    appendUpdates(10, 50_000);
    assertThat(policy.prefersSnapshot(60_000, 500)).isFalse();
    assertThat(policy.prefersSnapshot(110_000, 500)).isTrue();
  }
}
