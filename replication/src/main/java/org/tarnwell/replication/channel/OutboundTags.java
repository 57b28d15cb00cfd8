package org.tarnwell.replication.channel;

import static org.tarnwell.protocol.crypto.MacKey.TAG_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.MacKey;
import org.tarnwell.protocol.crypto.Signature;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.message.ChannelTags;

/**
 * The source's side of delivery tags. A member tags its signature for the members of each
 * destination, and the operator holds the tags until it pushes the deliveries.
 */
public final class OutboundTags {
  /** A signer and the kind of its attestation. */
  private record Origin(int signer, Attestation.Kind kind) {}

  private record Tagged(Signature signature, Map<Integer, Bytes> byDestination) {}

  /** An uncommitted update that appended to the channels to destinations. */
  private record Pending(Set<Integer> destinations, Map<Origin, Tagged> received) {}

  private final NodeContext context;
  private final NavigableMap<Long, Pending> byHeight = new TreeMap<>();
  private final Map<Integer, Long> lastSequences = new HashMap<>();

  public OutboundTags(NodeContext context) {

    this.context = context;
  }

  public void clearTags() {
    byHeight.clear();
    lastSequences.clear();
  }

  /** Notes a channel head of the update at height. A repeated head is not pushed, so is skipped. */
  public void onChannelHead(long height, Result.ChannelHead head) {
    if (!Objects.equals(lastSequences.put(head.destination(), head.sequence()), head.sequence())) {
      byHeight
          .computeIfAbsent(height, _ -> new Pending(new LinkedHashSet<>(), new HashMap<>()))
          .destinations()
          .add(head.destination());
    }
  }

  /** Returns this member's tags on its own attestation, if a certificate can contain that. */
  public List<ChannelTags> createTags(SignedAttestation signed) {
    Pending pending = byHeight.get(signed.attestation().update().height());
    if (pending == null || signed.attestation().kind() == Attestation.Kind.VOTE) {
      return List.of();
    }
    Hash digest = Hashing.hashRecord(signed.attestation());
    List<ChannelTags> created = new ArrayList<>();
    for (int destination : pending.destinations()) {
      EpochRecord epoch = context.chain().findCurrentEpoch(destination);
      if (epoch != null) {
        ByteBuffer tags = ByteBuffer.allocate(epoch.members().size() * TAG_BYTES);
        for (Seat seat : epoch.members()) {
          MacKey key = context.macKeys().findTaggingKey(context, seat.operator());
          tags.put(key == null ? new byte[TAG_BYTES] : key.computeTag(digest, signed.signature()));
        }
        created.add(new ChannelTags(destination, Bytes.wrapArray(tags.array())));
      }
    }
    return created;
  }

  /** Holds the tags of a member's own attestation, which the operator cannot verify. */
  public void addTags(SignedAttestation signed, List<ChannelTags> received) {
    Pending pending = byHeight.get(signed.attestation().update().height());
    if (pending == null || received.isEmpty()) {
      return;
    }
    Map<Integer, Bytes> byDestination = new HashMap<>();
    for (ChannelTags channel : received) {
      if (pending.destinations().contains(channel.destination())
          && channel.tags().getLength() <= InboundTags.MAX_QUORUM_SIZE * TAG_BYTES) {
        byDestination.put(channel.destination(), channel.tags());
      }
    }
    pending
        .received()
        .put(
            new Origin(signed.signer(), signed.attestation().kind()),
            new Tagged(signed.signature(), byDestination));
  }

  /** Returns the tags for destination of each signature of certificate, or none. */
  public List<Bytes> listTags(QuorumProof.Certificate certificate, int destination) {
    Pending pending = byHeight.get(certificate.header().height());
    if (pending == null) {
      return List.of();
    }
    List<Bytes> rows = new ArrayList<>();
    for (NodeSignature signature : certificate.signatures()) {
      Bytes row = Bytes.EMPTY;
      for (Tagged tagged : pending.received().values()) {
        if (tagged.signature().equals(signature.signature())) {
          row = tagged.byDestination().getOrDefault(destination, Bytes.EMPTY);
        }
      }
      rows.add(row);
    }
    return rows;
  }

  void discardAfterHead(Ledger ledger) {
    byHeight.tailMap(ledger.getHeadId().height(), false).clear();
    lastSequences.replaceAll((destination, _) -> ledger.getOutboundSequence(destination));
  }

  public void discardThrough(long height) {
    byHeight.headMap(height, true).clear();
  }
}
