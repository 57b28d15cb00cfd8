package org.tarnwell.lab.fault;

import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.SharedFiles;
import org.tarnwell.lab.record.RunClock;
import org.tarnwell.lab.workload.Fault;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Signer;

/** Offers the chain valid payments between accounts, which have the lowest priority. */
public final class ChainSpammer {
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
    // The nonce after each account's queued orders; 0 after a refusal, to fall back on the chain's.
    AtomicLongArray nextNonces = new AtomicLongArray(accounts.size());
    double endS = Math.min(fault.getEndS(), FaultPlan.listEventTimes(workload).last());
    try (NetworkClient client = new NetworkClient(network, ClientOptions.DEFAULTS)) {
      for (int count = 0; count < (endS - fault.atS()) * fault.rate(); count++) {
        clock.sleepUntil(fault.atS() + count / fault.rate());
        int index = count % accounts.size();
        Signer account = accounts.get(index);
        AccountOrder.Pay payment =
            new AccountOrder.Pay(accounts.get((index + 1) % accounts.size()).getPublicKey(), 1);
        var _ =
            client
                .getChain()
                .getAccount(account.getPublicKey())
                .thenCompose(
                    fact -> {
                      AccountOrder order =
                          new AccountOrder(
                              account.getPublicKey(),
                              Math.max(fact.nonce(), nextNonces.get(index)),
                              payment);
                      return client
                          .getChain()
                          .submitTransaction(
                              new Transaction.Order(order, account.signRecord(order)))
                          .thenApply(_ -> order.nonce() + 1);
                    })
                .exceptionally(_ -> 0L)
                .thenAccept(nonce -> nextNonces.set(index, nonce));
      }
    }
  }
}
