package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.NetworkOptions;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.ReservedIdException;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Mixin;

/** A command that acts on the wallet of an existing key file. */
abstract class WalletSubcommand extends BaseCommand {
  @Mixin NetworkOptions network;

  @Mixin KeyOptions key;

  abstract int runCommand(NetworkClient client, Wallet wallet)
      throws IOException, InterruptedException;

  /** Returns the roles of the keys that can run the command. */
  Set<KeyFile.Role> getRoles() {
    return Set.of(KeyFile.Role.SIGNING);
  }

  /** Reports an argument that check refuses as a usage error. */
  final void checkArgument(String option, Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException invalid) {
      throw createUsageError(option + ": " + invalid.getMessage());
    }
  }

  @Override
  public Integer call() throws IOException, InterruptedException {
    Address address = key.readAddress();
    Path keyFile = key.getFile();
    KeyFile secret = Passphrases.readKeyFile(keyFile);
    if (!getRoles().contains(secret.role())) {
      throw new CommandException(
          "%s is a %s key, which cannot do this. Use the wallet's %s key."
              .formatted(
                  keyFile,
                  secret.role().name().toLowerCase(Locale.ROOT),
                  getRoles().contains(KeyFile.Role.SIGNING) ? "signing" : "view"));
    }
    try (NetworkClient client = network.openClient()) {
      return runCommand(
          client,
          client.loadWallet(
              keyFile,
              new KeyFile(
                  secret.seed(),
                  address.ledger(),
                  secret.walletKey(),
                  secret.role(),
                  secret.grantId())));
    } catch (CompletionException failure) {
      if (failure.getCause() instanceof ReservedIdException reserved) {
        throw createUsageError("--id: " + reserved.getMessage());
      }
      if (failure.getCause() instanceof ClientException cause
          && cause.getCode() == ProblemCode.UNAUTHORIZED) {
        throw new CommandException(
            "wallet=%s does not accept %s: the key was replaced or revoked. Use the current key, or run: tarnwell wallet recover"
                .formatted(address, keyFile),
            failure);
      }
      throw failure;
    }
  }

  /** Returns an exit code. */
  @FunctionalInterface
  interface GranteeCommand {
    int runCommand(Grantee grantee) throws IOException;
  }

  /** Runs command with the result of resolveKey, whose timeout is an unknown result for id. */
  final int runInGrantScope(UUID id, Supplier<Grantee> resolveKey, GranteeCommand command)
      throws IOException {
    AtomicReference<Grantee> resolved = new AtomicReference<>();
    int exitCode =
        reportTimeoutAsUnknown(
            id,
            () -> {
              resolved.set(resolveKey.get());
              return EXIT_SUCCESS;
            });
    Grantee grantee = resolved.get();
    return grantee == null ? exitCode : command.runCommand(grantee);
  }
}
