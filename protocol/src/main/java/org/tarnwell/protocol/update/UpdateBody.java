package org.tarnwell.protocol.update;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Since;

/**
 * The inputs of one update. In format 4 they are a core, which suffices to replay the update, and
 * the {@link UpdateEvidence}. A pruned body holds only the core and the evidence's hash.
 *
 * @param salt the proposer's secret, from which each wallet entry's salt derives; present exactly
 *     if the header has a time
 * @param upgradeFormat the format whose rules apply from this update on; 0 if they do not change
 * @param blockHash the hash of the block at the header's chain height; present exactly in format 4
 * @param evidenceHash present exactly if the body is pruned
 */
@Domain(10)
public record UpdateBody(
    List<Entry> entries,
    List<ReadNonce> nonces,
    @Since(2) @Nullable Hash salt,
    @Since(3) int upgradeFormat,
    @Since(4) @Nullable Hash blockHash,
    @Since(4) @Nullable Hash evidenceHash) {
  /** Creates a body of format 2. */
  public UpdateBody(List<Entry> entries, List<ReadNonce> nonces, @Nullable Hash salt) {
    this(entries, nonces, salt, 0, null, null);
  }

  /** Creates a body of format 1. */
  public UpdateBody(List<Entry> entries, List<ReadNonce> nonces) {
    this(entries, nonces, null);
  }

  public boolean isPruned() {
    return evidenceHash != null;
  }

  /** Returns the header's bodyHash, which {@link #pruneEvidence} does not change. */
  public Hash computeHash() {
    return encodeBody().getHash();
  }

  /** Encodes each entry once, for both the hash and the log. */
  public EncodedBody encodeBody() {
    if (blockHash == null) {
      byte[] encoding = Encoding.encodeValue(UpdateBody.class, this);
      Hash hash = Hashing.hashEncoding(UpdateBody.class, encoding);
      return new EncodedBody(hash, Bytes.wrapArray(encoding), encoding.length);
    }
    if (evidenceHash != null) {
      // Evidence that was added to a pruned body must change the hash.
      UpdateBody core = new UpdateBody(entries, nonces, salt, upgradeFormat, blockHash, null);
      return encodeCore(core, evidenceHash, true, 0);
    }
    UpdateEvidence evidence = getEvidence();
    byte[] encoding = Encoding.encodeValue(UpdateEvidence.class, evidence);
    Hash hash = Hashing.hashEncoding(UpdateEvidence.class, encoding);
    return encodeCore(createCore(null), hash, !evidence.isEmpty(), encoding.length);
  }

  private static EncodedBody encodeCore(
      UpdateBody core, Hash evidenceHash, boolean storesEvidenceHash, int evidenceBytes) {
    byte[] encoding = Encoding.encodeValue(UpdateBody.class, core);
    int length = encoding.length;
    Hash hash =
        Hashing.combineHashes(Hashing.hashEncoding(UpdateBody.class, encoding), evidenceHash);
    if (storesEvidenceHash) {
      // The last byte is the presence flag of the last component, evidenceHash.
      encoding = Arrays.copyOf(encoding, length + Hash.LENGTH);
      encoding[length - 1] = 1;
      System.arraycopy(evidenceHash.getArray(), 0, encoding, length, Hash.LENGTH);
    }
    return new EncodedBody(hash, Bytes.wrapArray(encoding), length + evidenceBytes);
  }

  /** Returns this body if it predates format 4, is pruned or has no evidence. */
  public UpdateBody pruneEvidence() {
    UpdateEvidence evidence = getEvidence();
    return blockHash == null || isPruned() || evidence.isEmpty()
        ? this
        : createCore(Hashing.hashRecord(evidence));
  }

  /** Undoes {@link #pruneEvidence}, given the {@link #getEvidence} of the original body. */
  public UpdateBody restoreEvidence(UpdateEvidence evidence) {
    Iterator<UpdateEvidence.DeliveryProof> proofs = evidence.proofs().iterator();
    List<Entry> restored = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      if (entry instanceof Entry.PrunedDelivery pruned) {
        UpdateEvidence.DeliveryProof next = proofs.next();
        restored.add(new Entry.Delivery(pruned.messages(), next.proof(), next.laterMessages()));
      } else {
        restored.add(entry);
      }
    }
    return new UpdateBody(restored, evidence.nonces(), salt, upgradeFormat, blockHash, null);
  }

  public UpdateEvidence getEvidence() {
    List<UpdateEvidence.DeliveryProof> proofs = new ArrayList<>();
    for (Entry entry : entries) {
      if (entry instanceof Entry.Delivery delivery) {
        proofs.add(new UpdateEvidence.DeliveryProof(delivery.proof(), delivery.laterMessages()));
      }
    }
    return new UpdateEvidence(proofs, nonces);
  }

  private UpdateBody createCore(@Nullable Hash prunedEvidenceHash) {
    List<Entry> coreEntries = new ArrayList<>(entries.size());
    for (Entry entry : entries) {
      coreEntries.add(
          entry instanceof Entry.Delivery delivery
              ? new Entry.PrunedDelivery(delivery.getSource(), delivery.messages())
              : entry);
    }
    return new UpdateBody(
        coreEntries, List.of(), salt, upgradeFormat, blockHash, prunedEvidenceHash);
  }
}
