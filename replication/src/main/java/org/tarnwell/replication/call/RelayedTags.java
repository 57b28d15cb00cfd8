package org.tarnwell.replication.call;

import static org.tarnwell.protocol.crypto.MacKey.TAG_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.RequestTags;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.TagSession;
import org.tarnwell.replication.channel.InboundTags;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.UncheckedSignatures;
import org.tarnwell.replication.message.PeerMessage.MemberTags;

/**
 * The leader's side of request tags (docs/protocol-tags.md): it holds the tags of queued requests,
 * and passes them to the members if that saves enough checks.
 */
public final class RelayedTags {
  /** Twice the queue's capacity. The oldest belong to requests that were never proposed. */
  private static final int MAX_HELD_TAGS = 4 * Limits.MAX_UPDATE_ENTRIES;

  private final NodeContext context;

  /** By the start of the signature. A wrong match only makes the members check the signature. */
  private final SequencedMap<Long, RequestTags> held = new LinkedHashMap<>();

  RelayedTags(NodeContext context) {
    this.context = context;
  }

  void addTags(SignedRequest request, @Nullable RequestTags tags) {
    if (tags != null && tags.tags().getLength() <= InboundTags.MAX_QUORUM_SIZE * TAG_BYTES) {
      held.put(getKey(request), tags);
      if (held.size() > MAX_HELD_TAGS) {
        held.pollFirstEntry();
      }
    }
  }

  private static long getKey(SignedRequest request) {
    return ByteBuffer.wrap(request.signature().getArray()).getLong();
  }

  /**
   * Removes the tags of an update's requests, and returns a message for each member, or for none.
   * With tags every member checks the other signatures, and without them a majority checks each.
   */
  public Map<Integer, MemberTags> takeMemberTags(UpdateId id, Update update, EpochRecord epoch) {
    if (held.isEmpty()) {
      return Map.of();
    }
    List<SignedRequest> requests = UncheckedSignatures.listRequests(update);
    int memberCount = epoch.members().size();
    List<@Nullable RequestTags> taken = new ArrayList<>(requests.size());
    Map<Long, @Nullable RequestTags> bySignature = HashMap.newHashMap(requests.size());
    int missCount = 0;
    for (SignedRequest request : requests) {
      Long key = getKey(request);
      if (!bySignature.containsKey(key)) {
        RequestTags tags = held.remove(key);
        Hash binding = request.findLastSibling();
        if (tags != null
            && binding != null
            && tags.epoch() == epoch.epoch()
            && tags.tags().getLength() == memberCount * TAG_BYTES) {
          bySignature.put(key, tags);
          missCount += context.macKeys().getClientSessions().recordProposal(binding) ? 0 : 1;
        } else {
          bySignature.put(key, null);
          missCount++;
        }
      }
      taken.add(bySignature.get(key));
    }
    int savedChecks =
        epoch.getThresholds().majority() * bySignature.size() - memberCount * missCount;
    return savedChecks > memberCount * context.settings().tuning().confirmationCostChecks()
        ? splitTags(id, taken, epoch.listMembers())
        : Map.of();
  }

  private static Map<Integer, MemberTags> splitTags(
      UpdateId update, List<@Nullable RequestTags> taken, List<Integer> members) {
    List<TagSession> sessions = new ArrayList<>();
    // By key, which is ordered, so that colliding hash codes cost little.
    Map<PublicKey, Integer> indexes = new HashMap<>();
    List<ByteBuffer> rows = new ArrayList<>();
    members.forEach(_ -> rows.add(ByteBuffer.allocate(taken.size() * MemberTags.ROW_BYTES)));
    byte[] absentTags = new byte[members.size() * TAG_BYTES];
    for (RequestTags tags : taken) {
      int index = MemberTags.NO_SESSION;
      if (tags != null) {
        index = indexes.getOrDefault(tags.session().key(), MemberTags.NO_SESSION);
        if (index == MemberTags.NO_SESSION || !sessions.get(index).equals(tags.session())) {
          index = sessions.size();
          sessions.add(tags.session());
          indexes.put(tags.session().key(), index);
        }
      }
      byte[] source = tags == null ? absentTags : tags.tags().getArray();
      for (int seatIndex = 0; seatIndex < members.size(); seatIndex++) {
        rows.get(seatIndex).putShort((short) index).put(source, seatIndex * TAG_BYTES, TAG_BYTES);
      }
    }
    Map<Integer, MemberTags> byMember = new LinkedHashMap<>();
    for (int seatIndex = 0; seatIndex < members.size(); seatIndex++) {
      Bytes own = Bytes.wrapArray(rows.get(seatIndex).array());
      byMember.put(members.get(seatIndex), new MemberTags(update.ledger(), update, sessions, own));
    }
    return byMember;
  }
}
