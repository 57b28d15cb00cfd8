package org.tarnwell.ledger;

import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;

/**
 * The values that an update has before its first entry. See Header and {@link UpdateBody}.
 *
 * @param isPruned whether the update is committed and its deliveries have no proofs
 */
record UpdateStart(
    int epoch,
    long chainHeight,
    long timeMillis,
    @Nullable Hash salt,
    int upgradeFormat,
    @Nullable Hash blockHash,
    boolean isPruned) {
  static final UpdateStart GENESIS = new UpdateStart(0, 0, 0, null, 0, null, false);

  static UpdateStart createFromUpdate(Update update) {
    Header header = update.header();
    UpdateBody body = update.body();
    return new UpdateStart(
        header.epoch(),
        header.chainHeight(),
        header.timeMillis(),
        body.salt(),
        body.upgradeFormat(),
        body.blockHash(),
        body.isPruned());
  }
}
