package org.tarnwell.lab.load;

import java.util.List;
import java.util.stream.IntStream;
import org.tarnwell.cli.cluster.ClusterKeys;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.lab.record.ChainState;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;

/** The operators' keys, which the conservation check needs to read their fee wallets. */
record OperatorKeys(List<Signer> signers) {
  static OperatorKeys deriveKeys(Workload workload) {
    int operatorCount = workload.network().operators();
    ClusterKeys keys =
        ClusterKeys.createKeys(ClusterSpec.createSpec(operatorCount, 3).withSeed(workload.seed()));
    return new OperatorKeys(
        IntStream.range(0, operatorCount)
            .mapToObj(operator -> keys.createOperatorSigner(Ed25519.SCHEME, operator))
            .toList());
  }

  /**
   * Lets client read the wallet of every epoch's operator, unless that joined later. Returns state.
   */
  ChainState authorizeClient(NetworkClient client, ChainState state) {
    state.listEpochs().stream()
        .filter(epoch -> epoch.operator() < signers.size())
        .forEach(epoch -> client.getWallet(epoch.ledger(), signers.get(epoch.operator())));
    return state;
  }
}
