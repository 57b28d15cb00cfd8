package org.tarnwell.lab.byzantine;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.PeerMessage;

/** A member whose echoes and acknowledgements are false or selective, or a dishonest witness. */
final class AcknowledgementAttack implements Attack {
  private final AttackContext context;

  AcknowledgementAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    return switch (message) {
      case PeerMessage.Echo(int ledger, UpdateId id) when isMisled(peer, ledger, id.epoch()) ->
          new PeerMessage.Echo(ledger, Records.withField(id, "hash", context.createRandomHash()));
      case PeerMessage.Locked locked when isMisled(peer, locked.ledger(), locked.epoch()) -> null;
      default -> message;
    };
  }

  /** The operator is never misled, so that its own count shows no need for the witnesses. */
  private boolean isMisled(int peer, int ledger, int epochNumber) {
    EpochRecord epoch =
        context.findCorruptSeat(Behavior.SELECTIVE_ACKNOWLEDGEMENT, ledger, epochNumber);
    return epoch != null
        && peer != epoch.operator()
        && (epochNumber % 2 == 1 || epoch.listMembers().indexOf(peer) % 2 == 0);
  }

  @Override
  public @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    return switch (message) {
      case PeerMessage.WriteLock write
          when isCorruptWitness(write.ledger(), write.lock().update().epoch()) -> {
        EpochRecord epoch =
            context.getChain().findEpoch(write.ledger(), write.lock().update().epoch());
        if (epoch != null && context.isEnabled(Behavior.LYING_WITNESS)) {
          context.sendToMembers(
              epoch, new PeerMessage.LockWritten(epoch.ledger(), epoch.epoch(), Long.MAX_VALUE));
        }
        yield null;
      }
      case PeerMessage.ReadLock read when isCorruptWitness(read.ledger(), read.epoch()) -> {
        if (context.isEnabled(Behavior.LYING_WITNESS)) {
          context.sendMessage(peer, new PeerMessage.LockRead(read.ledger(), read.epoch(), null));
        }
        yield null;
      }
      default -> message;
    };
  }

  private boolean isCorruptWitness(int ledger, int epoch) {
    return (context.isEnabled(Behavior.LYING_WITNESS) || context.isEnabled(Behavior.SILENT_WITNESS))
        && context.collusion.isCorruptWitness(ledger, epoch);
  }
}
