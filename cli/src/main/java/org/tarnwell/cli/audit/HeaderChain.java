package org.tarnwell.cli.audit;

import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.tarnwell.cli.audit.AuditReport.Check;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;

/** The hashes of one ledger's consecutive headers, downloaded from one node. */
final class HeaderChain {
  private final AuditSource source;
  private final int ledger;
  private final OperatorRecord node;
  private byte[] hashes = new byte[Hash.LENGTH];
  private long height;

  HeaderChain(AuditSource source, int ledger, OperatorRecord node) {
    this.source = source;
    this.ledger = ledger;
    this.node = node;
  }

  /** Appends the updates up to targetHeight, and passes them to consumer page by page. */
  void extendTo(long targetHeight, Consumer<List<Update>> consumer) {
    while (height < targetHeight) {
      List<Update> page = fetchPage().stream().limit(targetHeight - height).toList();
      page.forEach(update -> appendHeader(update.header()));
      consumer.accept(page);
    }
  }

  /** The id's height must be at most that of this chain. */
  boolean containsUpdate(UpdateId id) {
    return id.height() >= 0 && getHash(id.height()).equals(id.hash());
  }

  private List<Update> fetchPage() {
    String cause;
    try {
      Answer answer = source.callNode(node, ledger, new Call.GetUpdates(height + 1));
      if (answer instanceof Answer.UpdatePage page && !page.updates().isEmpty()) {
        return page.updates();
      }
      cause = answer instanceof Answer.Problem problem ? problem.detail() : "no updates";
    } catch (IOException exception) {
      cause = exception.toString();
    }
    throw new FindingException(
        Check.UNAVAILABLE, ledger, height + 1, "operator " + node.id() + " answered: " + cause);
  }

  private void appendHeader(Header header) {
    if (header.ledger() != ledger
        || header.height() != height + 1
        || !header.parent().equals(getHash(height))) {
      throw new FindingException(
          Check.HISTORY,
          ledger,
          height + 1,
          "operator " + node.id() + " served an update that does not extend its parent");
    }
    int offset = Math.toIntExact(++height * Hash.LENGTH);
    if (offset == hashes.length) {
      hashes = Arrays.copyOf(hashes, Math.multiplyExact(2, offset));
    }
    System.arraycopy(Hashing.hashRecord(header).getArray(), 0, hashes, offset, Hash.LENGTH);
  }

  /** Height 0 is the origin, whose hash is zero. */
  private Hash getHash(long headerHeight) {
    int offset = Math.toIntExact(headerHeight * Hash.LENGTH);
    return Hash.wrapArray(Arrays.copyOfRange(hashes, offset, offset + Hash.LENGTH));
  }
}
