package org.tarnwell.cli.common;

import picocli.CommandLine.Option;

/** The amount that a command moves. */
public final class AmountOption {
  @Option(
      names = "--amount",
      required = true,
      paramLabel = "N",
      converter = Arguments.PositiveAmount.class,
      description = "A whole number of minor units.")
  private long amount;

  public long getAmount() {
    return amount;
  }
}
