package org.tarnwell.lab.network;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.tarnwell.protocol.crypto.Hashing;

/**
 * Derives the wallet keys and random streams of a run from the workload's seed. For test networks
 * only.
 */
public record Seeds(long seed) {
  /** Returns 32 bytes that are independent for each (purpose, index). */
  public byte[] deriveBytes(String purpose, long index) {
    String label = "tarnwell-lab/" + seed + "/" + purpose + "/" + index;
    return Hashing.hashBytes(label.getBytes(StandardCharsets.US_ASCII)).getArray();
  }

  public SplittableRandom createRandom(String purpose, long index) {
    return new SplittableRandom(ByteBuffer.wrap(deriveBytes(purpose, index)).getLong());
  }

  /** Returns a uniformly random order of 0 to size - 1. */
  public int[] createPermutation(String purpose, int size) {
    SplittableRandom random = createRandom(purpose, 0);
    int[] values = new int[size];
    for (int index = 0; index < size; index++) {
      int other = random.nextInt(index + 1);
      values[index] = values[other];
      values[other] = index;
    }
    return values;
  }

  public byte[] deriveWalletSeed(int wallet) {
    return deriveBytes("wallet", wallet);
  }

  public byte[] deriveSpamSeed(int account) {
    return deriveBytes("spam", account);
  }
}
