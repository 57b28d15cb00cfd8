package org.tarnwell.lab.load;

import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import org.tarnwell.lab.network.Seeds;
import org.tarnwell.lab.network.WalletLayout;
import org.tarnwell.lab.workload.Workload;
import org.tarnwell.lab.workload.Workload.Flow;
import org.tarnwell.lab.workload.Workload.Mix;

/** Chooses who pays whom, and how much. Immutable; each thread passes its own random stream. */
public final class TrafficModel {
  /**
   * Bounds rejection sampling when a constraint has almost no weight, as on a one-wallet ledger.
   */
  private static final int MAX_REDRAWS = 32;

  /** Offline wallets are every tenth of the busiest receivers, so that they have histories. */
  private static final int OFFLINE_RANK_STRIDE = 10;

  private final WalletLayout layout;
  private final BitSet offlineWallets = new BitSet();
  private final Map<Double, WalletSampler> senderSamplers = new HashMap<>();
  private final Map<Double, WalletSampler> receiverSamplers = new HashMap<>();

  /** The wallets of one transfer. */
  public record Parties(int sender, int receiver) {}

  public TrafficModel(Workload workload, WalletLayout layout) {
    this.layout = layout;
    Seeds seeds = new Seeds(workload.seed());
    int[] senders = seeds.createPermutation("senders", layout.getWalletCount());
    int[] receivers = seeds.createPermutation("receivers", layout.getWalletCount());
    for (int index = 1; index <= workload.offlineWallets(); index++) {
      int stride = Math.min(OFFLINE_RANK_STRIDE, receivers.length / workload.offlineWallets());
      offlineWallets.set(receivers[index * stride - 1]);
    }
    for (Workload.Phase phase : workload.phases()) {
      senderSamplers.computeIfAbsent(
          phase.mix().senderZipf(),
          exponent -> new WalletSampler(layout, senders, exponent, offlineWallets));
      receiverSamplers.computeIfAbsent(
          phase.mix().receiverZipf(),
          exponent -> new WalletSampler(layout, receivers, exponent, new BitSet()));
    }
  }

  public boolean isOffline(int wallet) {
    return offlineWallets.get(wallet);
  }

  /** Draws a wallet that is online. Senders and readers follow the same distribution. */
  public int drawSender(SplittableRandom random, Mix mix) {
    WalletSampler senders = getSenderSampler(mix);
    Flow outflow = mix.outflow();
    if (outflow == null) {
      return replaceOffline(random, senders, senders.drawAny(random));
    }
    return replaceOffline(
        random,
        senders,
        random.nextDouble() < outflow.fraction()
            ? senders.drawInside(random, outflow.ledger())
            : senders.drawOutside(random, outflow.ledger()));
  }

  /** Where outflow and inflow together fix both ledgers, they override cross_ledger_fraction. */
  public Parties drawParties(SplittableRandom random, Mix mix) {
    WalletSampler senders = getSenderSampler(mix);
    WalletSampler receivers = Objects.requireNonNull(receiverSamplers.get(mix.receiverZipf()));
    boolean crossLedger = random.nextDouble() < mix.crossLedgerFraction();
    Flow inflow = mix.inflow();
    int inflowLedger = inflow == null ? -1 : inflow.ledger();
    boolean intoLedger = inflow != null && random.nextDouble() < inflow.fraction();
    int sender;
    if (inflow == null || mix.outflow() != null || (crossLedger && !intoLedger)) {
      sender = drawSender(random, mix);
    } else {
      sender =
          replaceOffline(
              random,
              senders,
              intoLedger && !crossLedger
                  ? senders.drawInside(random, inflowLedger)
                  : senders.drawOutside(random, inflowLedger));
    }
    int source = layout.getLedger(sender);
    for (int attempt = 0; attempt < MAX_REDRAWS; attempt++) {
      int receiver;
      if (intoLedger) {
        receiver = receivers.drawInside(random, inflowLedger);
      } else if (crossLedger || source == inflowLedger) {
        receiver = receivers.drawOutside(random, source);
      } else {
        receiver = receivers.drawInside(random, source);
      }
      if (receiver != sender && (intoLedger || layout.getLedger(receiver) != inflowLedger)) {
        return new Parties(sender, receiver);
      }
    }
    return new Parties(sender, receivers.drawOutside(random, source));
  }

  /** Draws a log-normal amount from 1 to maxAmount. */
  public static long drawAmount(SplittableRandom random, Mix mix, long maxAmount) {
    return Math.clamp(
        Math.round(mix.amountMedian() * Math.exp(mix.amountSigma() * random.nextGaussian())),
        1,
        maxAmount);
  }

  private WalletSampler getSenderSampler(Mix mix) {
    return Objects.requireNonNull(senderSamplers.get(mix.senderZipf()));
  }

  /** A sampler returns a wallet without weight only if its whole range has none. */
  private int replaceOffline(SplittableRandom random, WalletSampler senders, int wallet) {
    int result = wallet;
    while (isOffline(result)) {
      result = senders.drawAny(random);
    }
    return result;
  }
}
