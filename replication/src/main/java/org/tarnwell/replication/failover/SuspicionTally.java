package org.tarnwell.replication.failover;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.replication.message.Suspicion;
import org.tarnwell.replication.message.ViewCertificate;

/** The members' unexpired suspicions, and the view that a majority of them justifies. */
final class SuspicionTally {
  private record Held(Suspicion.Signed signed, long expiryMicros) {}

  private final int epoch;
  private final int majority;
  private final Map<Integer, Held> bySigner = new TreeMap<>();

  SuspicionTally(int epoch, int majority) {
    this.epoch = epoch;
    this.majority = majority;
  }

  boolean containsSuspicion(Suspicion.Signed signed) {
    Held held = bySigner.get(signed.signer());
    return held != null && held.signed().equals(signed);
  }

  /** Adds a verified suspicion, which replaces its signer's last one. */
  void addSuspicion(Suspicion.Signed signed, long expiryMicros) {
    bySigner.put(signed.signer(), new Held(signed, expiryMicros));
  }

  /**
   * Returns the highest view that a majority supports, which is at most an honest member's target.
   */
  @Nullable ViewCertificate findView(long nowMicros) {
    List<Suspicion.Signed> highest =
        bySigner.values().stream()
            .filter(held -> held.expiryMicros() > nowMicros)
            .map(Held::signed)
            .sorted(Comparator.comparingInt(Suspicion.Signed::targetView).reversed())
            .limit(majority)
            .toList();
    return highest.size() < majority
        ? null
        : new ViewCertificate(
            epoch,
            highest.getLast().targetView(),
            highest.stream().sorted(Comparator.comparingInt(Suspicion.Signed::signer)).toList());
  }
}
