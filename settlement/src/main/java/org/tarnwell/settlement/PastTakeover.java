package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import org.tarnwell.protocol.chain.ChainRecords;
import org.tarnwell.protocol.chain.EpochRecord;

/** An epoch that ended by a claim, and the epoch that the claim started. */
public record PastTakeover(EpochRecord frozen, EpochRecord successor) {
  /** Returns the takeovers before epoch that were claimed above afterHeight, newest first. */
  public static List<PastTakeover> listTakeovers(
      ChainRecords chain, EpochRecord epoch, long afterHeight) {
    List<PastTakeover> takeovers = new ArrayList<>();
    EpochRecord successor = epoch;
    for (int number = epoch.epoch() - 1;
        number > 0 && successor.registeredAt() > afterHeight;
        number--) {
      EpochRecord previous = chain.findEpoch(epoch.ledger(), number);
      if (previous != null && previous.state() == EpochRecord.State.ENDED) {
        // A rotation registers the successor before its predecessor stops; a claim does not.
        if (successor.registeredAt() >= previous.stoppedAt()) {
          takeovers.add(new PastTakeover(previous, successor));
        }
        successor = previous;
      }
    }
    return takeovers;
  }
}
