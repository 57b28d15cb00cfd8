package org.tarnwell.replication.failover;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.replication.message.Suspicion;
import org.tarnwell.replication.message.ViewCertificate;

class SuspicionTallyTest {
  private final SuspicionTally tally = new SuspicionTally(1, 3);

  private static Suspicion.Signed createSuspicion(int signer, int targetView) {
    return new Suspicion.Signed(
        signer, targetView, Signature.wrapArray(new byte[Signature.LENGTH]));
  }

  @Test
  void supportsTheHighestViewOfAMajorityWhateverAMinorityNames() {
    tally.addSuspicion(createSuspicion(5, 1000), 100);
    tally.addSuspicion(createSuspicion(4, 999), 100);
    assertThat(tally.findView(0)).isNull();
    tally.addSuspicion(createSuspicion(1, 1), 100);
    tally.addSuspicion(createSuspicion(2, 2), 100);
    assertThat(tally.findView(0))
        .isEqualTo(
            new ViewCertificate(
                1,
                2,
                List.of(createSuspicion(2, 2), createSuspicion(4, 999), createSuspicion(5, 1000))));
  }

  @Test
  void countsOnlyEachSignersLastSuspicion() {
    IntStream.rangeClosed(1, 3).forEach(view -> tally.addSuspicion(createSuspicion(1, view), 100));
    assertThat(tally.findView(0)).isNull();
    assertThat(tally.containsSuspicion(createSuspicion(1, 3))).isTrue();
    assertThat(tally.containsSuspicion(createSuspicion(1, 2))).isFalse();
  }

  @Test
  void ignoresExpiredSuspicions() {
    IntStream.rangeClosed(1, 3)
        .forEach(signer -> tally.addSuspicion(createSuspicion(signer, 1), 100L * signer));
    assertThat(tally.findView(99)).isNotNull();
    assertThat(tally.findView(100)).isNull();
  }
}
