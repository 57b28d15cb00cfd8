package org.tarnwell.ledger;

import java.util.List;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.update.ChannelMessage;

/**
 * Extends a channel's hash chain, and remembers the last result. A leader checks a delivery when it
 * arrives, each time that it grows, and when an update includes it.
 */
final class InboundHeadCache {
  private List<ChannelMessage> hashedMessages = List.of();
  private Hash startHead = Hash.ZERO;
  private Hash endHead = Hash.ZERO;

  /** Returns the head after messages, which follow head. */
  Hash extendHead(Hash head, List<ChannelMessage> messages, Workers workers) {
    int knownCount = isContinuedBy(head, messages) ? hashedMessages.size() : 0;
    Hash[] hashes = new Hash[messages.size() - knownCount];
    int partCount = workers.countParts(hashes.length);
    workers.runTasks(
        partCount,
        part -> {
          int end = hashes.length * (part + 1) / partCount;
          for (int index = hashes.length * part / partCount; index < end; index++) {
            hashes[index] = Hashing.hashRecord(messages.get(knownCount + index));
          }
        });
    Hash nextHead = knownCount == 0 ? head : endHead;
    for (Hash hash : hashes) {
      nextHead = Hashing.combineHashes(nextHead, hash);
    }
    hashedMessages = List.copyOf(messages);
    startHead = head;
    endHead = nextHead;
    return nextHead;
  }

  void releaseMessages() {
    hashedMessages = List.of();
  }

  private boolean isContinuedBy(Hash head, List<ChannelMessage> messages) {
    return head.equals(startHead)
        && messages.size() >= hashedMessages.size()
        && hashedMessages.equals(messages.subList(0, hashedMessages.size()));
  }
}
