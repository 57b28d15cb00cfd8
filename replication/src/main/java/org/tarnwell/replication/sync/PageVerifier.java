package org.tarnwell.replication.sync;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.QuorumProof.Certificate;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.verification.QuorumChecks;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.HistoryPages;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.StoredUpdate;
import org.tarnwell.replication.storage.HistoryIndex;
import org.tarnwell.replication.storage.UpdatePart;

/**
 * Checks pages of history on a spare core. What remains for the recipient is to compare the first
 * update's hash with the committed one.
 */
final class PageVerifier {
  /** Bounds the memory that one peer's unchecked pages take. Further ones are dropped. */
  private static final long MAX_PENDING_BYTES = 16 << 20;

  private static final long PAGE_OVERHEAD_BYTES = 64 << 10;

  /**
   * The valid start of a page.
   *
   * @param parts a hash chain, newest first; each but the last ends its update
   * @param certificates valid ones of those updates, oldest first
   */
  record Page(List<UpdatePart> parts, List<Certificate> certificates, long byteCount) {}

  private record Signers(EpochRecord epoch, List<PublicKey> proposerKeys) {}

  private final NodeContext context;
  private final LedgerHead log;
  private final Map<Integer, Long> pendingBytesByPeer = new HashMap<>();

  /** By epoch. A background thread may be reading it, so it is replaced and never modified. */
  private Map<Integer, Signers> signers = Map.of();

  private long signersChainHeight = -1;

  PageVerifier(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  /** The heights of the checked certificates are at least certificateStride apart. */
  void verifyPage(
      int sender, PeerMessage.History history, int certificateStride, Consumer<Page> callback) {
    if (history.updates().size() > HistoryPages.MAX_PAGE_UPDATES
        || history.certificates().size() > HistoryPages.MAX_PAGE_UPDATES
        || pendingBytesByPeer.getOrDefault(sender, 0L) > MAX_PENDING_BYTES) {
      return;
    }
    long byteCount = history.updates().stream().mapToLong(StoredUpdate::countBytes).sum();
    long signatureCount =
        history.certificates().stream().mapToLong(each -> each.signatures().size()).sum();
    long pendingBytes = PAGE_OVERHEAD_BYTES + byteCount + signatureCount * Signature.LENGTH;
    pendingBytesByPeer.merge(sender, pendingBytes, Long::sum);
    Map<Integer, Signers> known = loadSigners();
    HistoryIndex index = log.getStorage().getIndex();
    Verifier verifier = context.settings().verifier();
    context
        .host()
        .runInBackground(
            _ -> {
              List<UpdatePart> parts =
                  verifyParts(history, index, update -> isProposed(update, known, verifier));
              return new Page(
                  parts,
                  verifyCertificates(history, certificateStride, parts, known, verifier),
                  byteCount);
            },
            page -> {
              pendingBytesByPeer.merge(sender, -pendingBytes, Long::sum);
              if (!log.isClosed()) {
                callback.accept(page);
              }
            });
  }

  /** Only the epochs that had not ended are read again. */
  private Map<Integer, Signers> loadSigners() {
    if (signersChainHeight != context.chain().getHeight()) {
      signersChainHeight = context.chain().getHeight();
      Map<Integer, Signers> next = new HashMap<>(signers);
      for (int number = 1; number < log.getEpochs().getRecord().nextEpoch(); number++) {
        Signers known = next.get(number);
        EpochRecord epoch =
            known != null && known.epoch().state() == EpochRecord.State.ENDED
                ? null
                : log.getEpochs().findEpoch(number);
        if (epoch != null) {
          next.put(number, new Signers(epoch, listKeys(epoch)));
        }
      }
      signers = next;
    }
    return signers;
  }

  private List<PublicKey> listKeys(EpochRecord epoch) {
    return epoch.listParticipants().stream()
        .map(context.chain()::findOperator)
        .filter(Objects::nonNull)
        .map(OperatorRecord::key)
        .toList();
  }

  private static List<UpdatePart> verifyParts(
      PeerMessage.History history, HistoryIndex index, Predicate<Update> isProposed) {
    List<UpdatePart> parts = new ArrayList<>();
    for (StoredUpdate stored : history.updates()) {
      UpdatePart child = parts.isEmpty() ? null : parts.getLast();
      UpdatePart part =
          UpdatePart.verifyPart(
              stored, child == null ? history.firstBlock() : 0, index, isProposed);
      if (part == null
          || part.getHeader().height() != history.throughHeight() - parts.size()
          || (child != null
              && (child.getNextBlock() > 0
                  || !child.getHeader().parent().equals(part.getHash())))) {
        break;
      }
      parts.add(part);
    }
    return parts;
  }

  private static boolean isProposed(Update update, Map<Integer, Signers> known, Verifier verifier) {
    Signers signers = known.get(update.header().epoch());
    Attestation proposal = new Attestation(Attestation.Kind.PROPOSE, update.header().computeId());
    return signers != null
        && signers.proposerKeys().stream()
            .anyMatch(key -> verifier.verifySignature(key, proposal, update.signature()));
  }

  private static List<Certificate> verifyCertificates(
      PeerMessage.History history,
      int stride,
      List<UpdatePart> parts,
      Map<Integer, Signers> known,
      Verifier verifier) {
    Set<Header> headers = parts.stream().map(UpdatePart::getHeader).collect(Collectors.toSet());
    List<Certificate> valid = new ArrayList<>();
    long nextHeight = 0;
    for (Certificate certificate : history.certificates()) {
      Signers signers = known.get(certificate.header().epoch());
      if (signers != null
          && certificate.header().height() >= nextHeight
          && headers.remove(certificate.header())
          && QuorumChecks.isValid(certificate, signers.epoch(), verifier)) {
        valid.add(certificate);
        nextHeight = certificate.header().height() + stride;
      }
    }
    return valid;
  }
}
