package org.tarnwell.replication.log;

import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.UpdateId;

/** The verified certificates of updates that the log does not hold yet. */
public final class CertificatesAhead {
  private static final int MAX_COUNT = 64;

  private final NavigableMap<Long, Certificate> byHeight = new TreeMap<>();
  private final Consumer<Certificate> listener;

  /** listener receives each added certificate. */
  CertificatesAhead(Consumer<Certificate> listener) {
    this.listener = listener;
  }

  /** Past the limit, it keeps the lowest certificate and the highest ones. */
  public void addCertificate(Certificate certificate) {
    listener.accept(certificate);
    byHeight.put(certificate.header().height(), certificate);
    if (byHeight.size() > MAX_COUNT) {
      byHeight.remove(byHeight.higherKey(byHeight.firstKey()));
    }
  }

  public @Nullable Certificate findCertificate(long height) {
    return byHeight.get(height);
  }

  public boolean isCertified(UpdateId update) {
    Certificate certificate = byHeight.get(update.height());
    return certificate != null && certificate.header().computeId().equals(update);
  }

  long getMaxHeight() {
    return byHeight.isEmpty() ? 0 : byHeight.lastKey();
  }

  void discardThrough(long height) {
    byHeight.headMap(height, true).clear();
  }

  /** Forgets the certificates that a takeover's base or a cancelled epoch has made void. */
  public void discardVoid(LedgerEpochs epochs) {
    byHeight.values().removeIf(certificate -> epochs.isVoid(certificate.header().computeId()));
  }
}
