package org.tarnwell.lab.simulator.traffic;

import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.Stream;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestTerms;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Draws wallet operations. Half of them involve ledger 0, which most faults aim at. */
public final class RandomTraffic {
  private final World world;
  private final SplittableRandom random;
  private final SimulatedWallets wallets;
  private final SimulatedAccounts accounts;
  private final GrantTraffic grants;

  public RandomTraffic(World world, SimulatedWallets wallets, SimulatedAccounts accounts) {
    this.world = world;
    this.wallets = wallets;
    this.accounts = accounts;
    grants = new GrantTraffic(world, wallets);
    random = world.getRandom();
  }

  /** Spreads operationCount operations over the next blocks block intervals. */
  public void scheduleOperations(int operationCount, double blocks) {
    for (int index = 0; index < operationCount; index++) {
      world
          .getLoop()
          .scheduleAfterBlocks(
              random.nextDouble(blocks),
              () -> startOperation(random.nextBoolean() ? 0 : drawLedger()));
    }
  }

  /**
   * In half of the calls, creates a few grants and holds within the next blocks block intervals.
   */
  public void scheduleGrants(double blocks) {
    grants.scheduleGrants(random.nextBoolean() ? 0 : random.nextInt(1, 6), blocks);
  }

  /**
   * Creates grants and holds that stay open, and uses them during the next blocks block intervals.
   * Each call also uses those of the earlier calls, whose payments a declared base may have lost.
   */
  public void scheduleLongGrants(double blocks) {
    grants.scheduleLongGrants(blocks);
  }

  /** Changes a few fees within the next blocks block intervals, and some of them twice. */
  public void scheduleFeeChanges(SplittableRandom feeRandom, double blocks) {
    for (int count = feeRandom.nextInt(1, 5); count > 0; count--) {
      int ledger = feeRandom.nextBoolean() ? 0 : feeRandom.nextInt(world.getLedgerCount());
      long fee =
          feeRandom.nextBoolean()
              ? feeRandom.nextInt(2)
              : feeRandom.nextLong(2, SimulatedWallets.MAX_FEE + 1);
      world
          .getLoop()
          .scheduleAfterBlocks(feeRandom.nextDouble(blocks), () -> accounts.changeFee(ledger, fee));
    }
  }

  /** Gives ledger enough updates that its replicas replace their genesis snapshot. */
  public void scheduleLongHistory(int ledger, double blocks) {
    for (int count = random.nextInt(80, 160); count > 0; count--) {
      world
          .getLoop()
          .scheduleAfterBlocks(
              random.nextDouble(blocks),
              () -> wallets.sendPayment(drawWallet(ledger), drawWallet(ledger), 1));
    }
  }

  /** Keeps several updates of ledger in flight during the next few commit latencies. */
  public void scheduleBurst(int ledger) {
    Topology topology = world.getTopology();
    long commitMicros = 4 * topology.linkLatencyMicros() + 3 * topology.syncLatencyMicros();
    for (int count = random.nextInt(2, 8); count > 0; count--) {
      world.getLoop().scheduleTask(random.nextLong(4 * commitMicros), () -> startOperation(ledger));
    }
  }

  private void startOperation(int ledger) {
    Address wallet = drawWallet(ledger);
    long amount = random.nextLong(1, 1000);
    switch (random.nextInt(29)) {
      case 26, 27 -> sendCompetingParts(wallet, amount / 8 + 1);
      case 28 ->
          wallets.submitRequest(
              wallets.signRequest(
                  wallet,
                  wallets.createDatedId(),
                  new Action.Transfer(
                      drawWallet(drawLedger()), amount, SimulatedWallets.MAX_FEE, ""),
                  Limits.MAX_EXPIRY_BLOCKS / 2));
      case 25 -> payRequestRepeatedly(wallet, amount);
      case 22 -> accounts.depositFunds(getLateWallet(ledger), amount);
      case 23 -> {
        if (wallets.hasEntries(getLateWallet(ledger))) {
          wallets.readBalance(getLateWallet(ledger));
        }
      }
      case 24 ->
          wallets.sendBatch(
              wallet,
              Stream.generate(() -> drawWallet(drawLedger())).limit(random.nextInt(2, 6)).toList(),
              amount / 8 + 1);
      case 0, 20, 21 -> wallets.withdrawFunds(wallet, amount);
      case 1 -> accounts.depositFunds(wallet, amount);
      case 2, 3 -> wallets.readBalance(wallet);
      case 4 -> wallets.readHistory(wallet, random.nextInt(1, 5), (_, _) -> {});
      case 5 -> wallets.sendPayment(wallet, drawWallet(ledger), amount);
      case 6 ->
          wallets.sendPayment(
              wallet, wallets.getAddress(drawLedger(), Topology.WALLETS_PER_LEDGER), amount);
      case 7 ->
          wallets.sendPayment(
              wallet,
              drawWallet(drawLedger()),
              random.nextLong(1, 3) * Topology.OPENING_BALANCE - amount);
      case 8, 9 -> wallets.sendPayment(wallet, drawWallet(drawLedger()), amount, random.nextInt(3));
      case 10 -> {
        SignedRequest request =
            wallets.sendPayment(wallet, drawWallet(drawLedger()), amount).getSignedRequest();
        world
            .getLoop()
            .scheduleAfterBlocks(
                random.nextBoolean() ? 0 : random.nextDouble(4),
                () -> wallets.submitRequest(request));
      }
      case 11, 12, 13, 14 -> wallets.sendPayment(drawWallet(drawLedger()), wallet, amount);
      default -> wallets.sendPayment(wallet, drawWallet(drawLedger()), amount);
    }
  }

  /**
   * Sends a MultiTransfer, and sometimes another under its id, as concurrent runs of a batch do.
   */
  private void sendCompetingParts(Address wallet, long amount) {
    List<Address> recipients =
        Stream.generate(
                () ->
                    wallets.getAddress(
                        drawLedger(), random.nextInt(Topology.WALLETS_PER_LEDGER + 1)))
            .limit(random.nextInt(1, 6))
            .toList();
    Request first =
        wallets
            .submitRequest(
                wallets.signMultiTransfer(wallet, recipients, amount, random.nextInt(3) == 0))
            .getRequest();
    if (random.nextBoolean()) {
      Action second =
          new Action.MultiTransfer(
              first.listRows().subList(0, 1), SimulatedWallets.MAX_FEE, new UUID(0, 0), false);
      wallets.submitRequest(
          wallets.signRequest(wallet, first.id(), second, Limits.MAX_EXPIRY_BLOCKS / 2));
    }
  }

  /** Several wallets pay one payment request, before and after its expiry. */
  private void payRequestRepeatedly(Address recipient, long amount) {
    RequestTerms terms =
        new RequestTerms(
            world.getEpochMillis() / 1000 + random.nextInt(30), new UUID(0, random.nextLong()));
    Action payment = new Action.Transfer(recipient, amount, SimulatedWallets.MAX_FEE, "", terms);
    for (int count = random.nextInt(1, 4); count > 0; count--) {
      Address payer = drawWallet(random.nextInt(3) == 0 ? recipient.ledger() : drawLedger());
      world
          .getLoop()
          .scheduleAfterBlocks(
              random.nextBoolean() ? 0 : random.nextDouble(2),
              () ->
                  wallets.submitRequest(
                      wallets.signRequest(payer, payment, Limits.MAX_EXPIRY_BLOCKS / 2)));
    }
  }

  /** Returns a wallet that only a deposit opens, and that older states therefore lack. */
  private Address getLateWallet(int ledger) {
    return wallets.getAddress(ledger, Topology.WALLETS_PER_LEDGER + 1);
  }

  private int drawLedger() {
    return random.nextInt(world.getLedgerCount());
  }

  private Address drawWallet(int ledger) {
    return wallets.getAddress(ledger, random.nextInt(Topology.WALLETS_PER_LEDGER));
  }
}
