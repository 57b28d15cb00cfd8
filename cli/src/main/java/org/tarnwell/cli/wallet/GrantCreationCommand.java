package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.ConflictException;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.UnusualFeeException;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantTerms;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Creates a grant or hold. It stores a new key first, so that an interruption never loses it. */
abstract class GrantCreationCommand extends WalletSubcommand {
  @Option(
      names = "--output",
      paramLabel = "FILE",
      description = "The new key file that spends it. An existing file is never overwritten.")
  private @Nullable Path output;

  @Option(
      names = "--public-key",
      paramLabel = "KEY",
      description =
          "Another party's key that spends it, in place of --output. wallet keys prints a wallet's signing key.")
  private @Nullable PublicKey publicKey;

  @Mixin private IdOption id;
  @Mixin private FeeOption feeLimit;

  record Created(
      UUID id,
      RequestResult.Status status,
      Address address,
      PublicKey publicKey,
      @Nullable String keyFile) {}

  /** Throws {@link IllegalArgumentException} if the options are invalid. */
  abstract GrantTerms createTerms(PublicKey grantKey);

  @Override
  public final Integer call() throws IOException, InterruptedException {
    if ((output == null) == (publicKey == null)) {
      throw createUsageError("give either --output or --public-key");
    }
    try {
      var _ = createTerms(key.readAddress().key());
    } catch (IllegalArgumentException invalid) {
      throw createUsageError("" + invalid.getMessage());
    }
    return super.call();
  }

  @Override
  final int runCommand(NetworkClient client, Wallet unlimited) throws IOException {
    Wallet wallet = feeLimit.applyLimit(unlimited);
    Path file = output;
    if (file == null) {
      PublicKey grantKey = Objects.requireNonNull(publicKey);
      return printCreation(wallet, grantKey, sendCreation(wallet, grantKey));
    }
    if (Files.exists(file)) {
      PublicKey grantKey = readEarlierKey(file, wallet.getAddress());
      return printCreation(wallet, grantKey, sendCreation(wallet, grantKey));
    }
    KeyFile created = KeyFile.generateGrantKey(wallet.getAddress(), id.getId());
    Passphrases.writeKeyFile(file, created);
    RequestResult result;
    try {
      result = sendCreation(wallet, created.getPublicKey());
    } catch (CompletionException failure) {
      return handleRefusal(file, failure);
    }
    if (RequestReport.getExitCode(result.status())
        == RequestReport.getExitCode(RequestResult.Status.REJECTED)) {
      Files.delete(file);
    }
    return printCreation(wallet, created.getPublicKey(), result);
  }

  private PublicKey readEarlierKey(Path file, Address wallet) throws IOException {
    if (id.isChosen()) {
      KeyFiles.PublicPart earlier = KeyFiles.readPublicPart(file);
      if (id.getId().equals(earlier.grantId()) && wallet.equals(earlier.getAddress())) {
        return earlier.publicKey();
      }
    }
    throw new CommandException(
        file
            + " already exists and is never overwritten. Choose another path, or give the --id of the command that wrote it, which is its grant_id.");
  }

  /** Deletes a key that no grant can have. A repeat of a rejected creation has such a new key. */
  private int handleRefusal(Path file, CompletionException failure) throws IOException {
    if (failure.getCause() instanceof UnusualFeeException
        || (failure.getCause() instanceof ClientException cause
            && cause.getCode() == ProblemCode.CONFLICT)) {
      Files.delete(file);
    }
    if (failure.getCause() instanceof ConflictException conflict
        && conflict.getProof().result() instanceof Result.Rejection rejection
        && rejection.request().action() instanceof Action.CreateGrant(GrantTerms terms, _)
        && terms.equals(createTerms(terms.key()))) {
      return printRequestResult(
          new RequestResult(
              id.getId(), RequestResult.Status.REJECTED, conflict.getProof(), null, ""));
    }
    throw failure;
  }

  private RequestResult sendCreation(Wallet wallet, PublicKey grantKey) {
    return waitForRequest(
        id.getId(), wallet.getGrants().createGrant(id.getId(), createTerms(grantKey)));
  }

  private int printCreation(Wallet wallet, PublicKey grantKey, RequestResult result) {
    if (result.status() != RequestResult.Status.COMPLETED) {
      return printRequestResult(result);
    }
    return printOutcome(
        new Created(
            result.id(),
            result.status(),
            wallet.getAddress(),
            grantKey,
            output == null ? null : output.toString()),
        result.id()
            + " completed: "
            + (output == null
                ? "its key spends it with --payer %s --grant %s"
                    .formatted(wallet.getAddress(), result.id())
                : "whoever holds " + output + " can spend it"));
  }
}
