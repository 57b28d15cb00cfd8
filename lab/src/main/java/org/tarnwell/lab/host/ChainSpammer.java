package org.tarnwell.lab.host;

import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.lab.fault.FaultPlan;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.OrderRequest;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;

/** Offers the chain valid payments between accounts, which have the lowest priority. */
public final class ChainSpammer {
  private static final int EXPIRY_BLOCKS = 50;

  private ChainSpammer() {}

  /** Returns when the fault ends, or for a lasting one, when the schedule does. */
  public static void sendOrders(
      Workload workload, Fault fault, NetworkDescriptor network, RunClock clock)
      throws InterruptedException {
    Seeds seeds = new Seeds(workload.seed());
    List<Signer> accounts =
        IntStream.range(0, SharedFiles.SPAM_ACCOUNT_COUNT)
            .mapToObj(
                index ->
                    new Signer(Ed25519.SCHEME, network.networkId(), seeds.deriveSpamSeed(index)))
            .toList();
    double endS = Math.min(fault.getEndS(), FaultPlan.listEventTimes(workload).last());
    try (NetworkClient client = new NetworkClient(network, ClientOptions.DEFAULTS)) {
      for (int count = 0; count < (endS - fault.atS()) * fault.rate(); count++) {
        clock.sleepUntil(fault.atS() + count / fault.rate());
        Signer account = accounts.get(count % accounts.size());
        AccountOrder.Pay payment =
            new AccountOrder.Pay(accounts.get((count + 1) % accounts.size()).getPublicKey(), 1);
        // A refusal is the expected answer of a full mempool.
        var _ =
            client
                .getChain()
                .getSummary()
                .thenCompose(
                    summary -> {
                      OrderRequest order =
                          new OrderRequest(
                              account.getPublicKey(),
                              UUID.randomUUID(),
                              summary.chainHeight() + EXPIRY_BLOCKS,
                              payment);
                      return client
                          .getChain()
                          .submitTransaction(
                              new Transaction.SubmitOrder(order, account.signRecord(order)));
                    });
      }
    }
  }
}
