package org.tarnwell.protocol.wallet;

import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;

/** The keys that control and read one wallet. */
public record WalletKeys(
    PublicKey signingKey, @Nullable PublicKey recoveryKey, List<PublicKey> viewKeys) {
  private static final long RECOVERY_ID_PREFIX = 0xffff_ffff_ffff_0000L;

  /** Returns the keys of a wallet that has changed none. */
  public static WalletKeys createDefault(PublicKey wallet) {
    return new WalletKeys(wallet, null, List.of());
  }

  /**
   * Returns id with the prefix that only a wallet's recovery key may sign, if it has one. A thief
   * who sees a recovery before it is saved could otherwise consume its id, again and again.
   */
  public static UUID createRecoveryId(UUID id) {
    return new UUID(id.getMostSignificantBits() | RECOVERY_ID_PREFIX, id.getLeastSignificantBits());
  }

  /**
   * Any key may sign in a scope of its own. The ledger rejects that if there is no such grant, and
   * checks whether key has been replaced or has succeeded the grant's key.
   */
  public boolean canSign(PublicKey key, Request request) {
    GrantUse grant = request.grant();
    if (grant != null) {
      return canGranteeSign(grant.grantId(), request.action())
          && GrantIds.isInScope(
              GrantIds.computeScope(
                  request.wallet().key(), grant.getGrantKey(key), grant.grantId()),
              request.id());
    }
    if (key.equals(recoveryKey)) {
      return request.action() instanceof Action.SetSigningKey
          || request.action() instanceof Action.SetRecoveryKey;
    }
    return key.equals(signingKey) && (recoveryKey == null || !hasRecoveryId(request));
  }

  private static boolean hasRecoveryId(Request request) {
    for (UUID id : request.listIds()) {
      if (id.equals(createRecoveryId(id))) {
        return true;
      }
    }
    return false;
  }

  private static boolean canGranteeSign(UUID grantId, Action action) {
    return action instanceof Action.Transfer
        || action instanceof Action.Cancel
        || action.equals(new Action.EndGrant(grantId));
  }

  public boolean canRead(PublicKey key) {
    return key.equals(signingKey) || key.equals(recoveryKey) || viewKeys.contains(key);
  }
}
