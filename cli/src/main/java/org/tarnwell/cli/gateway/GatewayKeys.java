package org.tarnwell.cli.gateway;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.UUID;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.RequestIds;
import org.tarnwell.protocol.encoding.Bytes;
import org.tarnwell.protocol.wallet.Address;

/** Derives every key from the master key, so that one backup covers all later wallets. */
record GatewayKeys(KeyFile master) {
  private static final String ALGORITHM = "HmacSHA256";

  KeyFile deriveSigningKey(WalletId wallet) {
    return deriveKey("wallet:" + wallet, wallet.ledger());
  }

  /** Every wallet names this key, so its feed holds all of their entries. */
  KeyFile deriveViewKey() {
    return deriveKey("view", null);
  }

  /** Returns a request id for wallet that nobody can compute without the master key. */
  UUID deriveMarkerId(Address wallet) {
    byte[] tag = computeHmac(master.seed().getArray(), "marker:" + wallet);
    return RequestIds.deriveLabelId("marker:" + HexFormat.of().formatHex(tag));
  }

  private KeyFile deriveKey(String label, @Nullable Integer ledger) {
    byte[] seed = computeHmac(master.seed().getArray(), label);
    return new KeyFile(Bytes.wrapArray(seed), ledger, null, KeyFile.Role.SIGNING);
  }

  static byte[] computeHmac(byte[] key, String text) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(new SecretKeySpec(key, ALGORITHM));
      return mac.doFinal(text.getBytes(StandardCharsets.UTF_8));
    } catch (GeneralSecurityException exception) {
      throw new IllegalStateException("every JDK has " + ALGORITHM, exception);
    }
  }
}
