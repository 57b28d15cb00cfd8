package org.tarnwell.cli.cluster;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.encoding.Bytes;

/** The network id and the secret seeds of a new network. */
public record ClusterKeys(
    Hash networkId, Bytes chainSeed, Bytes auditorSeed, List<Bytes> operatorSeeds) {

  /** Returns the same keys for the same spec if it has a seed, and else random ones. */
  public static ClusterKeys createKeys(ClusterSpec spec) {
    return new ClusterKeys(
        Hash.wrapArray(createSeed(spec.seed(), "network").getArray()),
        createSeed(spec.seed(), "chain"),
        createSeed(spec.seed(), "auditor"),
        IntStream.range(0, spec.getOperatorCount())
            .mapToObj(index -> createSeed(spec.seed(), "operator/" + index))
            .toList());
  }

  public Signer createChainSigner(SignatureScheme scheme) {
    return new Signer(scheme, networkId, chainSeed.getArray());
  }

  public Signer createAuditorSigner(SignatureScheme scheme) {
    return new Signer(scheme, networkId, auditorSeed.getArray());
  }

  public Signer createOperatorSigner(SignatureScheme scheme, int operator) {
    return new Signer(scheme, networkId, operatorSeeds.get(operator).getArray());
  }

  /** Returns the secret that hides a ledger's opening balances; a random one without a seed. */
  static Hash createGenesisSalt(@Nullable Long seed, int ledger) {
    return Hash.wrapArray(createSeed(seed, "salt/" + ledger).getArray());
  }

  private static Bytes createSeed(@Nullable Long seed, String purpose) {
    if (seed == null) {
      return Bytes.wrapArray(KeyFiles.generateSeed());
    }
    String label = "tarnwell/cluster/" + seed + "/" + purpose;
    return Bytes.wrapArray(Hashing.hashBytes(label.getBytes(StandardCharsets.UTF_8)).getArray());
  }
}
