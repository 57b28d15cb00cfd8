package org.tarnwell.settlement;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Report;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.UpdateId;

/** The updates that one report names: its proof, then one hash per height. */
record ReportedChain(UpdateId proven, List<Hash> hashes) {
  static ReportedChain createChain(EpochRecord epoch, Report report) {
    QuorumProof proof = report.proof();
    return new ReportedChain(
        proof == null ? Objects.requireNonNull(epoch.start()) : proof.header().computeId(),
        report.hashes());
  }

  long getHeadHeight() {
    return proven.height() + hashes.size();
  }

  @Nullable Hash findHash(long height) {
    if (height < proven.height() || height - proven.height() > hashes.size()) {
      return null;
    }
    return height == proven.height()
        ? proven.hash()
        : hashes.get((int) (height - proven.height()) - 1);
  }

  boolean containsUpdate(UpdateId update) {
    return update.hash().equals(findHash(update.height()));
  }
}
