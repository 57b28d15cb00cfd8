package org.tarnwell.cli.wallet;

import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.Wallet;
import picocli.CommandLine.Option;

/** The limit on a payment's fee. */
final class FeeOption {
  @Option(
      names = "--max-fee",
      paramLabel = "N",
      converter = Arguments.Amount.class,
      description =
          "The highest fee per payment. Default: 100, or 1%% of the amount if that is more.")
  private @Nullable Long maxFee;

  Wallet applyLimit(Wallet wallet) {
    return maxFee == null ? wallet : wallet.withMaxFee(maxFee);
  }

  Grantee applyLimit(Grantee grantee) {
    return maxFee == null ? grantee : grantee.withMaxFee(maxFee);
  }
}
