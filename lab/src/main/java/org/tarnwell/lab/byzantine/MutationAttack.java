package org.tarnwell.lab.byzantine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.MalformedException;
import org.tarnwell.replication.message.PeerMessage;

/** Follows some messages with a copy that has a few bytes changed, or with an old message. */
final class MutationAttack implements Attack {
  private static final int MAX_OLD_MESSAGES = 256;
  private static final int MAX_DECODE_ATTEMPTS = 8;

  private final AttackContext context;
  private final List<PeerMessage> oldMessages = new ArrayList<>();

  MutationAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public PeerMessage filterInbound(int peer, PeerMessage message) {
    if (context.isEnabled(Behavior.MUTATE_MESSAGES) && isSampled(message)) {
      recordMessage(message);
    }
    return message;
  }

  @Override
  public PeerMessage filterOutbound(int peer, PeerMessage message) {
    if (context.isEnabled(Behavior.MUTATE_MESSAGES) && isSampled(message)) {
      recordMessage(message);
      PeerMessage original =
          context.random.nextInt(4) == 0
              ? oldMessages.get(context.random.nextInt(oldMessages.size()))
              : message;
      PeerMessage forged = context.random.nextInt(8) == 0 ? original : mutateMessage(original);
      if (isPermitted(forged.ledger())) {
        context.sendMessage(peer, forged);
      }
    }
    return message;
  }

  /** Heartbeats and votes are most of the traffic, so they are sampled more thinly. */
  private boolean isSampled(PeerMessage message) {
    boolean isFrequent =
        message instanceof PeerMessage.Status || message instanceof PeerMessage.Attest;
    return context.random.nextInt(isFrequent ? 16 : 4) == 0;
  }

  private boolean isPermitted(int ledger) {
    LedgerRecord record = context.getChain().findLedger(ledger);
    return record == null
        || Stream.of(record.currentEpoch(), record.pendingEpoch())
            .map(number -> context.getChain().findEpoch(ledger, number))
            .allMatch(
                epoch ->
                    epoch == null
                        || epoch.findSeat(context.getOperatorId()) == null
                        || context.collusion.isCorruptSeat(epoch));
  }

  private void recordMessage(PeerMessage message) {
    if (oldMessages.size() < MAX_OLD_MESSAGES) {
      oldMessages.add(message);
    } else {
      oldMessages.set(context.random.nextInt(MAX_OLD_MESSAGES), message);
    }
  }

  /** Returns message itself if no mutation decodes, since the transport would refuse those. */
  private PeerMessage mutateMessage(PeerMessage message) {
    byte[] encoded = Encoding.encodeValue(PeerMessage.class, message);
    for (int attempt = 0; attempt < MAX_DECODE_ATTEMPTS; attempt++) {
      byte[] mutated = encoded.clone();
      // Counters come before hashes and signatures, so early bytes are changed more often.
      int index =
          context.random.nextInt(
              context.random.nextBoolean() ? Math.min(64, mutated.length) : mutated.length);
      switch (context.random.nextInt(4)) {
        case 0 -> mutated[index]++;
        case 1 -> mutated[index]--;
        case 2 -> mutated[index] = (byte) context.random.nextInt(256);
        default ->
            Arrays.fill(
                mutated,
                index,
                Math.min(mutated.length, index + 8),
                (byte) -context.random.nextInt(2));
      }
      try {
        return Encoding.decodeValue(PeerMessage.class, mutated);
      } catch (MalformedException _) {
        // The next attempt changes other bytes.
      }
    }
    return message;
  }
}
