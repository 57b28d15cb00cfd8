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
public record ReportedChain(UpdateId proven, List<Hash> hashes) {
  static ReportedChain createChain(EpochRecord epoch, Report report) {
    return createChain(Objects.requireNonNull(epoch.start()), report);
  }

  public static ReportedChain createChain(UpdateId epochStart, Report report) {
    QuorumProof proof = report.proof();
    return new ReportedChain(
        proof == null ? epochStart : proof.header().computeId(), report.hashes());
  }

  public long getHeadHeight() {
    return proven.height() + hashes.size();
  }

  /** epoch is that of the report; proven may be its start, which belongs to an earlier one. */
  public UpdateId getHead(int epoch) {
    return hashes.isEmpty()
        ? proven
        : new UpdateId(proven.ledger(), epoch, getHeadHeight(), hashes.getLast());
  }

  public @Nullable Hash findHash(long height) {
    if (height < proven.height() || height - proven.height() > hashes.size()) {
      return null;
    }
    return height == proven.height()
        ? proven.hash()
        : hashes.get((int) (height - proven.height()) - 1);
  }

  public boolean containsUpdate(UpdateId update) {
    return update.hash().equals(findHash(update.height()));
  }
}
