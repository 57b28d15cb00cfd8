package org.tarnwell.cli.cluster;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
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
        Hash.wrapArray(createSeed(spec, "network").getArray()),
        createSeed(spec, "chain"),
        createSeed(spec, "auditor"),
        IntStream.range(0, spec.getOperatorCount())
            .mapToObj(index -> createSeed(spec, "operator/" + index))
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

  private static Bytes createSeed(ClusterSpec spec, String purpose) {
    if (spec.seed() == null) {
      return Bytes.wrapArray(KeyFiles.generateSeed());
    }
    String label = "tarnwell/cluster/" + spec.seed() + "/" + purpose;
    return Bytes.wrapArray(Hashing.hashBytes(label.getBytes(StandardCharsets.UTF_8)).getArray());
  }
}
