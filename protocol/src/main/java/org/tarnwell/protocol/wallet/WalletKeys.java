package org.tarnwell.protocol.wallet;

import java.util.List;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.crypto.PublicKey;

/** The keys that control and read one wallet. */
public record WalletKeys(
    PublicKey signingKey, @Nullable PublicKey recoveryKey, List<PublicKey> viewKeys) {
  /** Returns the keys of a wallet that has changed none. */
  public static WalletKeys createDefault(PublicKey wallet) {
    return new WalletKeys(wallet, null, List.of());
  }

  public boolean canSign(PublicKey key, Action action) {
    return key.equals(signingKey)
        || (key.equals(recoveryKey)
            && (action instanceof Action.SetSigningKey || action instanceof Action.SetRecoveryKey));
  }

  public boolean canRead(PublicKey key) {
    return key.equals(signingKey) || key.equals(recoveryKey) || viewKeys.contains(key);
  }
}
