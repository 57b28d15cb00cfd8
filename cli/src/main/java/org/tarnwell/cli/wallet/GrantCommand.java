package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.Arguments;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.Reason;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The {@code wallet grant} commands. */
@Command(name = "grant", description = "Let another key pay from the wallet, within limits.")
@Subcommands({
  GrantCommand.CreateCommand.class,
  GrantCommand.ListCommand.class,
  GrantCommand.RevokeCommand.class
})
final class GrantCommand {
  private GrantCommand() {}

  @Command(
      name = "create",
      description = "Create a grant. Its key pays with: wallet pay --key FILE.")
  static final class CreateCommand extends GrantCreationCommand {
    @Option(
        names = "--limit",
        required = true,
        paramLabel = "N",
        converter = Arguments.PositiveAmount.class,
        description = "The sum of its payments per period, without fees.")
    private long limit;

    @Option(
        names = "--period",
        paramLabel = "DURATION",
        description = "Such as 30d. Default: the limit never renews.")
    private @Nullable Duration period;

    @Option(
        names = "--max-amount",
        paramLabel = "N",
        converter = Arguments.PositiveAmount.class,
        description = "The limit per payment.")
    private @Nullable Long maxAmount;

    @Option(names = "--to", paramLabel = "ADDRESS", description = "The only payee. Default: any.")
    private @Nullable Address payee;

    @Option(
        names = "--expires-in",
        paramLabel = "DURATION",
        description = "Such as 365d. Default: never.")
    private @Nullable Duration lifetime;

    @Override
    GrantTerms createTerms(PublicKey grantKey) {
      GrantTerms terms = GrantTerms.createGrant(grantKey, limit);
      terms = period == null ? terms : terms.withPeriod(period);
      terms = maxAmount == null ? terms : terms.withMaxAmount(maxAmount);
      terms = payee == null ? terms : terms.withPayee(payee);
      return lifetime == null ? terms : terms.withLifetime(lifetime);
    }
  }

  @Command(name = "list", description = "Print the open grants, verified.")
  static final class ListCommand extends GrantListCommand {
    @Override
    boolean listsHolds() {
      return false;
    }
  }

  @Command(name = "revoke", description = "End a grant.")
  static final class RevokeCommand extends WalletSubcommand {
    @Parameters(
        paramLabel = "GRANT",
        description = "Its key file, or its id as wallet grant list prints it.")
    private String grant;

    @Mixin private IdOption id;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      UUID grantId = readGrantId(wallet.getAddress());
      RequestResult result =
          waitForRequest(id.getId(), wallet.getGrants().revokeGrant(id.getId(), grantId));
      if (result.getReason() == Reason.NOT_PERMITTED) {
        printDiagnostic(
            "This is a hold. Only its key ends it before its expiry, with: tarnwell wallet hold release");
      }
      return printRequestResult(result);
    }

    private UUID readGrantId(Address wallet) throws IOException {
      if (!Files.exists(Path.of(grant))) {
        checkArgument("GRANT is not a file", () -> Arguments.parseId(grant));
        return Arguments.parseId(grant);
      }
      KeyFiles.PublicPart file = KeyFiles.readPublicPart(Path.of(grant));
      UUID grantId = file.grantId();
      if (grantId == null || !wallet.equals(file.getAddress())) {
        throw new CommandException(grant + " is not the key file of a grant of wallet=" + wallet);
      }
      return grantId;
    }
  }
}
