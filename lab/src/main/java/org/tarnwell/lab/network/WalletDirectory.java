package org.tarnwell.lab.network;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

/** The addresses of all funded wallets, in one array of public keys outside the object graph. */
public final class WalletDirectory {
  /** Every wallet has it, as those of wallet create have one. Nobody knows its private key. */
  public static final PublicKey RECOVERY_KEY =
      PublicKey.wrapArray(Hashing.hashBytes(new byte[0]).getArray());

  private final WalletLayout layout;
  private final ByteBuffer content;

  private WalletDirectory(WalletLayout layout, ByteBuffer content) {
    this.layout = layout;
    this.content = content;
  }

  /** Derives all public keys, on all cores. */
  public static WalletDirectory deriveKeys(Seeds seeds, WalletLayout layout) {
    ByteBuffer content = ByteBuffer.allocate(getOffset(layout.getWalletCount()));
    IntStream.range(0, layout.getWalletCount())
        .parallel()
        .forEach(wallet -> content.put(getOffset(wallet), deriveKey(seeds, wallet).getArray()));
    return new WalletDirectory(layout, content);
  }

  static PublicKey deriveKey(Seeds seeds, int wallet) {
    return Ed25519.SCHEME.deriveKeyPair(seeds.deriveWalletSeed(wallet)).getPublicKey();
  }

  private static int getOffset(int wallet) {
    return wallet * PublicKey.LENGTH;
  }

  public WalletLayout getLayout() {
    return layout;
  }

  public PublicKey getKey(int wallet) {
    byte[] key = new byte[PublicKey.LENGTH];
    content.get(getOffset(wallet), key);
    return PublicKey.wrapArray(key);
  }

  public Address getAddress(int wallet) {
    return new Address(layout.getLedger(wallet), getKey(wallet));
  }
}
