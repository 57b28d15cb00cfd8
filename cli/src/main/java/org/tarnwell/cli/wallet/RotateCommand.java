package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.UnexpectedRecoveryKeyException;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.MalformedException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "rotate-key",
    aliases = "recover",
    description =
        "Replace the signing key, using it or the recovery key as --key. The address and history stay. Safe to repeat.")
final class RotateCommand extends KeyCommands.NewKeyCommand {
  @Mixin private RecoveryKeyOption recoveryKey;

  @Option(
      names = "--recovery-public-key",
      paramLabel = "HEX",
      description = "In place of --recovery-key, the public_key in that file.")
  private @Nullable PublicKey recoveryPublicKey;

  @Override
  Set<KeyFile.Role> getRoles() {
    return Set.of(KeyFile.Role.SIGNING, KeyFile.Role.RECOVERY);
  }

  @Override
  int runCommand(NetworkClient client, Wallet wallet) throws IOException {
    try {
      return rotateKey(wallet);
    } catch (CompletionException failure) {
      // This run has sent nothing, but the request of an earlier one may still apply.
      if (failure.getCause() instanceof ClientException cause
          && cause.getCode() == ProblemCode.TIMEOUT) {
        return printUnfinished(
            new RequestResult(
                new UUID(0, 0),
                RequestResult.Status.UNKNOWN,
                null,
                null,
                Errors.describeError(cause)));
      }
      throw failure;
    }
  }

  private int rotateKey(Wallet wallet) throws IOException {
    PublicKey expectedKey =
        recoveryPublicKey != null
            ? recoveryPublicKey
            : recoveryKey.findExpectedKey(key.getFile(), wallet.getAddress());
    // Once written, output is never deleted: a delayed or concurrent run may install its key.
    boolean isRepeat = Files.exists(output);
    KeyFile newKey = isRepeat ? readEarlierKey(wallet) : writeKey(wallet, expectedKey);
    RequestResult result;
    try {
      result =
          isRepeat
              ? wallet.rotateKey(newKey, expectedKey).join()
              : wallet.rotateToNewKey(newKey, expectedKey).join();
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof UnexpectedRecoveryKeyException unexpected) {
        throw describeUnexpectedKey(unexpected);
      }
      if (failure.getCause() instanceof ClientException cause
          && cause.getCode() == ProblemCode.CONFLICT) {
        throw new CommandException(
            "%s. For that, give a new file as --output in place of %s."
                .formatted(cause.getMessage(), output),
            failure);
      }
      throw failure;
    }
    if (result.status() == RequestResult.Status.COMPLETED) {
      if (!result.detail().isEmpty()) {
        printDiagnostic(result.detail() + ".");
      }
      // A replaced key still has its grants on the ledgers that have not confirmed.
      boolean isConfirmed = result.detail().isEmpty();
      int exitCode =
          printChanged(
              wallet,
              newKey,
              isConfirmed
                  ? result
                  : new RequestResult(
                      result.id(),
                      RequestResult.Status.UNKNOWN,
                      null,
                      null,
                      result.detail(),
                      false,
                      result.isRepeat()),
              result.isRepeat()
                  ? "Nothing was changed now: an earlier run made %s the only signing key, and revoked the view keys. If that file may have been copied since, give a new file as --output."
                      .formatted(output)
                  : "Wrote %s. It is the wallet's only signing key, and earlier view keys are revoked."
                      .formatted(output));
      return isConfirmed ? exitCode : RequestReport.getExitCode(RequestResult.Status.UNKNOWN);
    }
    return printUnfinished(result);
  }

  private int printUnfinished(RequestResult result) {
    int exitCode =
        printReport(
            RequestReport.createReport(result),
            "the change may still apply (%s).".formatted(result.detail()));
    printDiagnostic("Keep both key files, and repeat the command.");
    return exitCode;
  }

  private KeyFile writeKey(Wallet wallet, @Nullable PublicKey expectedKey) throws IOException {
    PublicKey actualKey = wallet.getBalance().join().state().getKeys().recoveryKey();
    if (actualKey != null
        && !actualKey.equals(expectedKey)
        && !actualKey.equals(wallet.getSigner().getPublicKey())) {
      throw describeUnexpectedKey(new UnexpectedRecoveryKeyException(actualKey, false));
    }
    return createKey(wallet, KeyFile.Role.SIGNING);
  }

  private CommandException describeUnexpectedKey(UnexpectedRecoveryKeyException unexpected) {
    return new CommandException(
        "%s, with --key %s. If it is you, repeat the command with --recovery-key FILE."
            .formatted(unexpected.getMessage(), unexpected.isRotated() ? output : key.getFile()),
        unexpected);
  }

  /** Returns the key that an earlier run wrote. Wallet.rotateKey refuses a replaced one. */
  private KeyFile readEarlierKey(Wallet wallet) throws IOException {
    KeyFiles.PublicPart part = findPublicPart(output);
    if (part == null
        || part.role() != KeyFile.Role.SIGNING
        || part.walletKey() == null
        || !wallet.getAddress().equals(part.getAddress())
        || part.publicKey().equals(wallet.getSigner().getPublicKey())) {
      throw new FileAlreadyExistsException(output.toString());
    }
    return Passphrases.readNewKeyFile(output);
  }

  private static KeyFiles.@Nullable PublicPart findPublicPart(Path file) throws IOException {
    try {
      return KeyFiles.readPublicPart(file);
    } catch (MalformedException _) {
      return null;
    }
  }
}
