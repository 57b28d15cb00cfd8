package org.tarnwell.settlement;

import java.util.List;

/**
 * Prices block space. Orders share one free allowance, and each ledger's payouts have their own, so
 * ordinary use is free and a flood pays for every slot (journal/block-space.md).
 */
final class SlotFees {
  /** The usage above which transactions pay. Each transaction adds 1 to the usage. */
  static final int FREE_USAGE = 100;

  /** The amount by which each block lowers the usage. */
  private static final int USAGE_DECAY = 2;

  /** Bounds how long a fee outlasts the flood that caused it. */
  private static final int MAX_USAGE = 2 * FREE_USAGE;

  private static final int STAKE_DIVISOR = 1_000_000;
  private static final int AMOUNT_DIVISOR = 100;

  /**
   * The usage of one allowance. It changes only between blocks, so a sender that makes others pay
   * in a block also pays in it.
   */
  static final class Meter {
    int usage;
    private int blockCount;

    void countTransaction() {
      blockCount++;
    }

    /** A snapshot of format 2 has no usage, so a replay of that format must not create any. */
    private void finishBlock(boolean isFormatTwo, int decay) {
      usage = isFormatTwo ? 0 : Math.clamp(usage + blockCount - decay, 0, MAX_USAGE);
      blockCount = 0;
    }
  }

  private SlotFees() {}

  /** Returns the price of a slot outside every allowance. */
  static long getSlotFee(ChainState state) {
    return state.isFormatTwo() ? 0 : Math.ceilDiv(state.parameters.stakeAmount(), STAKE_DIVISOR);
  }

  static long getOrderFee(ChainState state) {
    return state.orderMeter.usage > FREE_USAGE ? getSlotFee(state) : 0;
  }

  /**
   * Payouts rank by amount and age, so a share of the amount prices the displacement of a smaller
   * one.
   */
  static long getPayoutFee(ChainState state, LedgerState ledger, long amount) {
    return ledger.payoutMeter.usage > FREE_USAGE
        ? Math.min(getSlotFee(state), Math.ceilDiv(amount, AMOUNT_DIVISOR))
        : 0;
  }

  static void finishBlock(ChainState state) {
    state.orderMeter.finishBlock(state.isFormatTwo(), USAGE_DECAY);
    List<Meter> meters =
        state.ledgers.stream()
            .map(ledger -> ledger.payoutMeter)
            .filter(meter -> meter.usage + meter.blockCount > 0)
            .toList();
    // The ledgers share a decay of half a block, in turn, so that free payouts cannot fill it.
    int budget =
        state.sharesPayoutAllowance()
            ? Math.max(USAGE_DECAY, state.parameters.blockCapacity() / 2)
            : Integer.MAX_VALUE;
    for (int offset = 0; offset < meters.size(); offset++) {
      Meter meter = meters.get(Math.floorMod(state.getNextHeight() + offset, meters.size()));
      int decay = Math.min(Math.min(USAGE_DECAY, budget), meter.usage + meter.blockCount);
      meter.finishBlock(state.isFormatTwo(), decay);
      budget -= decay;
    }
  }
}
