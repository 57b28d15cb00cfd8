package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.AmountOption;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.TextArgument;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.RequestResult;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.verification.OutcomeChecks;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The {@code wallet hold} commands. */
@Command(name = "hold", description = "Reserve an amount for a payee, who captures or releases it.")
@Subcommands({
  HoldCommand.CreateCommand.class,
  HoldCommand.ListCommand.class,
  HoldCommand.CaptureCommand.class,
  HoldCommand.ReleaseCommand.class
})
final class HoldCommand {
  private HoldCommand() {}

  /**
   * Returns null for null, and throws {@link IllegalArgumentException} unless text has 32 bytes.
   */
  private static @Nullable Hash parseBytes(String option, @Nullable String text) {
    if (text != null && !text.matches("\\p{XDigit}{64}")) {
      throw new IllegalArgumentException(option + " must be 64 hexadecimal digits");
    }
    return text == null ? null : Hash.parseHex(text);
  }

  @Command(
      name = "create",
      description = "Reserve an amount. The wallet cannot end the hold before its expiry.")
  static final class CreateCommand extends GrantCreationCommand {
    @Option(names = "--to", required = true, paramLabel = "ADDRESS", description = "The payee.")
    private Address payee;

    @Mixin private AmountOption amount;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "At most 30d. Default: 7d.")
    private Duration lifetime = Duration.ofDays(7);

    @Option(
        names = "--hash-lock",
        paramLabel = "HEX",
        description = "The SHA-256 of 32 bytes that each capture must show.")
    private @Nullable String hashLock;

    @Override
    GrantTerms createTerms(PublicKey grantKey) {
      if (lifetime.toSeconds() > GrantTerms.MAX_HOLD_SECONDS) {
        throw new IllegalArgumentException("--expires-in must be at most 30d");
      }
      GrantTerms terms = GrantTerms.createHold(grantKey, payee, amount.getAmount(), lifetime);
      Hash lock = parseBytes("--hash-lock", hashLock);
      return lock == null ? terms : terms.withHashLock(lock);
    }
  }

  @Command(name = "list", description = "Print the open holds, verified.")
  static final class ListCommand extends GrantListCommand {
    @Override
    boolean listsHolds() {
      return true;
    }
  }

  @Command(name = "capture", description = "Pay the hold's payee a part or all of it.")
  static final class CaptureCommand extends GranteeSubcommand {
    @Mixin private AmountOption amount;

    @Option(names = "--final", description = "Also end the hold, which frees the rest.")
    private boolean isFinal;

    @Option(
        names = "--preimage",
        paramLabel = "HEX",
        description =
            "The 32 bytes of the hash lock. They start the memo, so the payer learns them.")
    private @Nullable String preimage;

    @Option(
        names = "--memo",
        paramLabel = "TEXT",
        preprocessor = TextArgument.class,
        converter = TextArgument.class,
        description = "Up to 128 bytes of UTF-8, or 63 with --preimage.")
    private String memo = "";

    @Mixin private FeeOption feeLimit;
    @Mixin private ReceiptOption receipt;

    @Override
    int runCommand(Grantee grantee) throws IOException {
      checkArgument("invalid option", () -> parseBytes("--preimage", preimage));
      String fullMemo = preimage == null ? memo : (preimage + " " + memo).stripTrailing();
      checkArgument(
          "--memo",
          () -> {
            var _ = new Action.Transfer(grantee.getPayer(), amount.getAmount(), 0, fullMemo);
          });
      UUID captureId = id.getId();
      receipt.checkPath(debit -> grantee.listEquivalentIds(captureId).contains(debit.id()));
      return reportTimeoutAsUnknown(
          captureId,
          () -> {
            Address payee = findPayee(grantee, captureId);
            RequestResult result =
                waitForRequest(
                    captureId,
                    feeLimit
                        .applyLimit(grantee)
                        .captureHold(captureId, payee, amount.getAmount(), fullMemo, isFinal));
            receipt.saveReceiptOrWarn(result, this::printDiagnostic);
            return printRequestResult(result, captureId);
          });
    }

    /**
     * Once the hold has ended, only a repeat needs its payee: the ledger rejects any other capture.
     */
    private static Address findPayee(Grantee grantee, UUID captureId) {
      Optional<Grant> hold = grantee.readGrant().join();
      if (hold.isPresent()) {
        Address payee = hold.get().terms().payee();
        if (payee == null) {
          throw new CommandException(
              "this grant has no payee. Use: tarnwell wallet pay --to ADDRESS");
        }
        return payee;
      }
      return switch (grantee.findOutcome(captureId).join().orElse(null)) {
        case Result.Posting debit -> OutcomeChecks.getRecipient(debit);
        case Result.Rejection rejection
            when rejection.request().action() instanceof Action.Transfer transfer ->
            transfer.recipient();
        case null, default -> grantee.getPayer();
      };
    }
  }

  @Command(name = "release", description = "End the hold, which frees what is not captured.")
  static final class ReleaseCommand extends GranteeSubcommand {

    @Override
    int runCommand(Grantee grantee) {
      UUID releaseId = id.getId();
      return printRequestResult(
          waitForRequest(releaseId, grantee.releaseGrant(releaseId)), releaseId);
    }
  }
}
