package org.tarnwell.replication.log;

import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.ChannelHistory;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.update.ChannelMessage;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.storage.DamagedUpdates;
import org.tarnwell.replication.storage.LedgerLog;

/** Finds the transfer behind a refusal, which only the body of the refusing update holds. */
public final class RefusedPayments {
  /** The refusals of one update are usually read together. */
  private @Nullable Update lastUpdate;

  /**
   * Returns the refused transfer's credential, or null unless log holds the update of header
   * intact.
   */
  public Credential.@Nullable Payment findCredential(
      LedgerLog log, DamagedUpdates damaged, Header header, Result.Refusal refusal) {
    if (lastUpdate == null || !lastUpdate.header().equals(header)) {
      lastUpdate =
          damaged
              .readOrDefault(
                  () -> Optional.ofNullable(log.findUpdate(header.height())),
                  Optional.<Update>empty())
              .orElse(null);
    }
    if (lastUpdate == null || !lastUpdate.header().equals(header)) {
      return null;
    }
    for (Entry entry : lastUpdate.body().entries()) {
      List<ChannelMessage> messages = ChannelHistory.listInbound(entry, refusal.source());
      // The messages of a valid delivery are consecutive.
      long index =
          messages.isEmpty() ? -1 : refusal.channelSequence() - messages.getFirst().sequence();
      if (index >= 0
          && index < messages.size()
          && messages.get((int) index).payload() instanceof ChannelMessage.Credit credit) {
        return Credential.Payment.createCredential(refusal.source(), header.ledger(), credit);
      }
    }
    return null;
  }
}
