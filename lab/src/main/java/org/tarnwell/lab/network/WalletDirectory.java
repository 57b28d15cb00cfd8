package org.tarnwell.lab.network;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.IntStream;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;

/** The addresses of all funded wallets, in one array of public keys outside the object graph. */
public final class WalletDirectory {
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES;

  private final WalletLayout layout;
  private final ByteBuffer content;

  private WalletDirectory(WalletLayout layout, ByteBuffer content) {
    this.layout = layout;
    this.content = content;
  }

  /** Derives all public keys, on all cores. */
  public static WalletDirectory deriveKeys(Seeds seeds, WalletLayout layout) {
    ByteBuffer content = ByteBuffer.allocate(getOffset(layout.getWalletCount())).putInt(0, VERSION);
    IntStream.range(0, layout.getWalletCount())
        .parallel()
        .forEach(
            wallet ->
                content.put(
                    getOffset(wallet),
                    Ed25519.SCHEME
                        .deriveKeyPair(seeds.deriveWalletSeed(wallet))
                        .getPublicKey()
                        .getArray()));
    return new WalletDirectory(layout, content);
  }

  /** Maps a file of {@link #writeFile}, so that a host reads only the keys of its own ledgers. */
  public static WalletDirectory mapFile(Path file, WalletLayout layout) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      ByteBuffer content = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size());
      if (channel.size() != getOffset(layout.getWalletCount()) || content.getInt(0) != VERSION) {
        throw new IOException(
            file
                + " does not hold "
                + layout.getWalletCount()
                + " keys in version "
                + VERSION
                + "; run tarnwell-lab prepare again");
      }
      return new WalletDirectory(layout, content);
    }
  }

  private static int getOffset(int wallet) {
    return HEADER_BYTES + wallet * PublicKey.LENGTH;
  }

  public void writeFile(Path file) throws IOException {
    try (FileChannel channel =
        FileChannel.open(file, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
      for (ByteBuffer remaining = content.duplicate(); remaining.hasRemaining(); ) {
        channel.write(remaining);
      }
    }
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
