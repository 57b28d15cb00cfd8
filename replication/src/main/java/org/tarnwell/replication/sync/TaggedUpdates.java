package org.tarnwell.replication.sync;

import static org.tarnwell.protocol.crypto.MacKey.TAG_BYTES;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.protocol.wallet.TagSession;
import org.tarnwell.replication.context.NodeContext;
import org.tarnwell.replication.log.LedgerHead;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A member's side of request tags (docs/protocol-tags.md). A tag convinces only its recipient, so a
 * member relies on its tags only once every member has confirmed that it could endorse the update.
 */
public final class TaggedUpdates {
  /** More than an honest leader has in flight. */
  private static final int MAX_HELD_MESSAGES = 16;

  /** Bounds what a flood of new sessions adds to the checks of an update, at a quarter. */
  private static final int REQUESTS_PER_AGREEMENT = 16;

  private final NodeContext context;
  private final LedgerHead log;
  private final NavigableMap<Long, PeerMessage.MemberTags> tagsByHeight = new TreeMap<>();

  /** By height, the update that each member has confirmed. */
  private final NavigableMap<Long, Map<Integer, UpdateId>> confirmations = new TreeMap<>();

  TaggedUpdates(NodeContext context, LedgerHead log) {
    this.context = context;
    this.log = log;
  }

  /** Holds the tags that the leader has sent ahead of an update. */
  public void onTags(PeerMessage.MemberTags tags) {
    tagsByHeight.headMap(log.getHeight(), true).clear();
    if (isInWindow(tags.update())
        && tagsByHeight.size() < MAX_HELD_MESSAGES
        && tags.sessions().size() <= Limits.MAX_UPDATE_ENTRIES
        && tags.rows().getLength()
            <= Limits.MAX_UPDATE_ENTRIES * PeerMessage.MemberTags.ROW_BYTES) {
      tagsByHeight.put(tags.update().height(), tags);
    }
  }

  private boolean isInWindow(UpdateId update) {
    return update.height() > log.getHeight()
        && update.height() <= log.getHeight() + LedgerHead.WINDOW;
  }

  /**
   * Returns all of an update's requests, each with its tag if it has one. Returns null if there are
   * no tags, or if this member may not confirm the update.
   */
  @Nullable List<Signed> takeTaggedRequests(
      UpdateId update, long chainHeight, List<SignedRequest> requests) {
    PeerMessage.MemberTags tags = tagsByHeight.remove(update.height());
    if (tags == null
        || !tags.update().equals(update)
        || tags.rows().getLength() != requests.size() * PeerMessage.MemberTags.ROW_BYTES
        || !mayConfirm(update)) {
      return null;
    }
    AtomicInteger remainingAgreements =
        new AtomicInteger(Math.ceilDiv(requests.size(), REQUESTS_PER_AGREEMENT));
    ByteBuffer rows = ByteBuffer.wrap(tags.rows().getArray());
    List<Signed> tagged = new ArrayList<>(requests.size());
    for (SignedRequest request : requests) {
      int index = rows.getShort();
      byte[] tag = new byte[TAG_BYTES];
      rows.get(tag);
      TagSession session =
          index >= 0 && index < tags.sessions().size() ? tags.sessions().get(index) : null;
      tagged.add(
          session == null || session.expiry() < chainHeight
              ? request
              : new TaggedRequest(
                  request,
                  session,
                  tag,
                  context.macKeys().getClientSessions(),
                  remainingAgreements));
    }
    return tagged;
  }

  /** A confirmation must not displace the record of another update that may still commit. */
  boolean mayConfirm(UpdateId update) {
    return update.epoch() == log.getId().epoch() && log.getConfirmedUpdates().hasRoomFor(update);
  }

  /** Stores and announces that every request of update is authentic. */
  void confirmUpdate(UpdateId update, List<Integer> members) {
    log.getConfirmedUpdates().addUpdate(update);
    context
        .host()
        .syncStore(
            () -> {
              context.broadcastMessage(members, new PeerMessage.Confirm(log.getLedgerId(), update));
              onConfirmation(context.self(), update);
            });
  }

  public void onConfirmation(int member, UpdateId update) {
    confirmations.headMap(log.getHeight(), true).clear();
    if (isInWindow(update)) {
      confirmations.computeIfAbsent(update.height(), _ -> new HashMap<>()).put(member, update);
    }
  }

  /** A proposer with a seat has checked every signature, or else it is dishonest. */
  boolean isConfirmedByAll(UpdateId update, int proposer, List<Integer> members) {
    Map<Integer, UpdateId> byMember = confirmations.getOrDefault(update.height(), Map.of());
    return members.stream()
        .allMatch(member -> member == proposer || update.equals(byMember.get(member)));
  }
}
