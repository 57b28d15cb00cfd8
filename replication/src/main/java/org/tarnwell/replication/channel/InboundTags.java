package org.tarnwell.replication.channel;

import static org.tarnwell.protocol.crypto.MacKey.TAG_BYTES;

import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.EntryChecks;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.SignatureCheck;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.PeerMessage;

/**
 * The destination's side of delivery tags. The operator passes each member its tags, and the member
 * accepts a certificate's signature by a valid tag in place of a check.
 *
 * <p>A tag shows that its signer attested, which is all that a delivery needs. It does not show
 * that a dishonest signer's signature is valid. So an accepted signature is never checked again to
 * decide what stays in the log, and for that reason it cannot be left to other members.
 */
public final class InboundTags {
  public static final int MAX_QUORUM_SIZE = 7;

  private final NodeContext context;

  /** The tags of each source's newest push: one row per signature, one tag per member. */
  private final Map<Integer, List<Bytes>> rowsBySource = new HashMap<>();

  private final Map<Integer, Bytes> proposalTagsByPeer = new HashMap<>();

  public InboundTags(NodeContext context) {

    this.context = context;
  }

  /** Holds the tags that a source's operator pushed, until an update includes that source. */
  public void onDeliver(int peer, PeerMessage.Deliver deliver) {
    List<Bytes> rows = deliver.tags();
    if (rows.isEmpty() || rows.size() > MAX_QUORUM_SIZE) {
      return;
    }
    for (Bytes row : rows) {
      if (row.getLength() > MAX_QUORUM_SIZE * TAG_BYTES) {
        return;
      }
    }
    int source = deliver.delivery().getSource();
    if (context.leaders().getLeader(source) == peer) {
      holdRows(source, rows);
    }
  }

  void holdRows(int source, List<Bytes> rows) {
    rowsBySource.put(source, rows);
  }

  /** Returns each member's tags for the signatures of update's deliveries, in their order. */
  public Map<Integer, Bytes> takeMemberTags(Update update, List<Integer> members) {
    if (rowsBySource.isEmpty()) {
      return Map.of();
    }
    List<byte[]> rows = new ArrayList<>();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Delivery delivery) {
        List<Bytes> held =
            Objects.requireNonNullElse(rowsBySource.remove(delivery.getSource()), List.of());
        for (int index = 0; index < listSignatures(delivery).size(); index++) {
          Bytes row = index < held.size() ? held.get(index) : Bytes.EMPTY;
          rows.add(Arrays.copyOf(row.getArray(), members.size() * TAG_BYTES));
        }
      }
    }
    Map<Integer, Bytes> byMember = new HashMap<>();
    for (int seatIndex = 0; seatIndex < members.size() && !rows.isEmpty(); seatIndex++) {
      ByteBuffer tags = ByteBuffer.allocate(rows.size() * TAG_BYTES);
      for (byte[] row : rows) {
        tags.put(row, seatIndex * TAG_BYTES, TAG_BYTES);
      }
      byMember.put(members.get(seatIndex), Bytes.wrapArray(tags.array()));
    }
    return byMember;
  }

  /** Holds a participant's tags until its next proposal. */
  public void onProposalTags(int peer, Bytes tags) {
    if (tags.getLength() <= Limits.MAX_UPDATE_ENTRIES * MAX_QUORUM_SIZE * TAG_BYTES) {
      proposalTagsByPeer.put(peer, tags);
    }
  }

  public Bytes takeProposalTags(int peer) {
    return Objects.requireNonNullElse(proposalTagsByPeer.remove(peer), Bytes.EMPTY);
  }

  /**
   * Returns the checks of the deliveries' signatures that have no valid tag, or null if a delivery
   * is invalid whatever its signatures.
   */
  public @Nullable List<SignatureCheck> listUntaggedChecks(Update update, Bytes tags) {
    ByteBuffer remaining = ByteBuffer.wrap(tags.getArray());
    List<SignatureCheck> untagged = new ArrayList<>();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Delivery delivery) {
        List<SignatureCheck> checks = EntryChecks.listChecks(delivery, context.chain());
        if (checks == null) {
          return null;
        }
        for (int index = 0; index < checks.size(); index++) {
          int signer = listSignatures(delivery).get(index).signer();
          if (!verifyNextTag(remaining, signer, checks.get(index))) {
            untagged.add(checks.get(index));
          }
        }
      }
    }
    return untagged;
  }

  private boolean verifyNextTag(ByteBuffer remaining, int signer, SignatureCheck check) {
    if (remaining.remaining() < TAG_BYTES) {
      return false;
    }
    byte[] tag = new byte[TAG_BYTES];
    remaining.get(tag);
    MacKey key = context.macKeys().getVerificationKey(signer);
    return MessageDigest.isEqual(tag, key.computeTag(check.digest(), check.signature()));
  }

  private static List<NodeSignature> listSignatures(Entry.Delivery delivery) {
    return delivery.proof().header().certificate().signatures();
  }
}
