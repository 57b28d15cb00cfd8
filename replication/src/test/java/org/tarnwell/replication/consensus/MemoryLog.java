package org.tarnwell.replication.consensus;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.log.LogView;

/** A log of headers of ledger 0. Headers at one height differ by their fork number. */
final class MemoryLog implements LogView {
  private final List<Header> headers = new ArrayList<>();
  private QuorumProof.@Nullable Certificate certificate;
  long checkedHeight = Long.MAX_VALUE;

  static Header createHeader(int epoch, long height, Hash parent, int fork, int handoverEpoch) {
    return new Header(
        0,
        epoch,
        height,
        parent,
        fork,
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        Hash.ZERO,
        new Totals(0, 0, 0, 0, 0, 0, 0),
        handoverEpoch);
  }

  Header createNext(int epoch, int fork, int handoverEpoch) {
    return createHeader(epoch, headers.size() + 1, getId().hash(), fork, handoverEpoch);
  }

  void appendHeader(Header header) {
    headers.add(header);
  }

  void appendUpdates(int updateCount, int fork) {
    for (int index = 0; index < updateCount; index++) {
      appendHeader(createNext(1, fork, 0));
    }
  }

  void truncateLog(int height) {
    headers.subList(height, headers.size()).clear();
  }

  Header getHeader(long height) {
    return headers.get((int) height - 1);
  }

  QuorumProof.Certificate certifyUpdate(long height) {
    certificate = new QuorumProof.Certificate(getHeader(height), List.of());
    return certificate;
  }

  @Override
  public UpdateId getId() {
    return headers.isEmpty() ? UpdateId.createOrigin(0) : headers.getLast().computeId();
  }

  @Override
  public @Nullable UpdateId findId(long height) {
    Header header = findHeader(height);
    return header == null ? null : header.computeId();
  }

  @Override
  public @Nullable Header findHeader(long height) {
    return height < 1 || height > headers.size() ? null : getHeader(height);
  }

  @Override
  public long getCertifiedHeight() {
    return certificate == null ? 0 : certificate.header().height();
  }

  @Override
  public QuorumProof.@Nullable Certificate findCertificate() {
    return certificate;
  }

  @Override
  public long getCheckedHeight() {
    return Math.min(checkedHeight, headers.size());
  }
}
