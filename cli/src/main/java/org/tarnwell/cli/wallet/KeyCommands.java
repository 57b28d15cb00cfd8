package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.BaseCommand;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.cli.common.Subcommands;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.ConflictException;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.Credential;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.WalletKeys;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that list and change the keys of a wallet. */
final class KeyCommands {
  private KeyCommands() {}

  @Command(
      name = "keys",
      description = "Print the wallet's current signing, recovery and view keys, verified.")
  static final class ListCommand extends ReadSubcommand {
    @Override
    int runCommand(NetworkClient client, Wallet wallet) {
      WalletKeys keys = wallet.getBalance().join().state().getKeys();
      TextTable table =
          new TextTable("signing", keys.signingKey().toString())
              .addRow("recovery", keys.recoveryKey());
      keys.viewKeys().forEach(viewKey -> table.addRow("view", viewKey));
      return printResult(keys, table.toString());
    }
  }

  /** Stores a new key before the wallet names it, so that an interruption never loses it. */
  abstract static class NewKeyCommand extends WalletSubcommand {
    @Option(
        names = "--output",
        required = true,
        paramLabel = "FILE",
        description = "The new key file. An existing file is never overwritten.")
    Path output;

    record Changed(
        UUID id,
        RequestResult.Status status,
        Address address,
        PublicKey publicKey,
        String keyFile,
        @Nullable Boolean repeat) {}

    final int installKey(
        Wallet wallet,
        KeyFile.Role role,
        Function<PublicKey, CompletableFuture<RequestResult>> change,
        String advice)
        throws IOException {
      KeyFile created = createKey(wallet, role);
      return printChange(wallet, created, change.apply(created.getPublicKey()).join(), advice);
    }

    final KeyFile createKey(Wallet wallet, KeyFile.Role role) throws IOException {
      // A key that the wallet no longer accepts fails here, before a useless file is written.
      wallet.getBalance().join();
      KeyFile created = KeyFile.generateKey(wallet.getAddress(), role);
      Passphrases.writeKeyFile(output, created);
      return created;
    }

    final int printChanged(Wallet wallet, KeyFile created, RequestResult result, String text) {
      return printOutcome(
          new Changed(
              result.id(),
              result.status(),
              wallet.getAddress(),
              created.getPublicKey(),
              output.toString(),
              result.isRepeat() ? true : null),
          text);
    }

    private int printChange(Wallet wallet, KeyFile created, RequestResult result, String advice)
        throws IOException {
      if (result.status() == RequestResult.Status.COMPLETED) {
        return printChanged(wallet, created, result, "Wrote " + output + ". " + advice);
      }
      // These commands refuse an existing file, so only this run has signed the key.
      if (result.status() != RequestResult.Status.UNKNOWN) {
        Files.delete(output);
      }
      return printReport(
          RequestReport.createReport(result),
          "the change may still apply (%s), so keep both key files. It has applied once this succeeds: tarnwell wallet keys --network FILE --key %s"
              .formatted(result.detail(), output));
    }
  }

  @Command(
      name = "recovery-key",
      description =
          "Create or replace the key that can replace a lost or stolen signing key. Replacing it needs its file.")
  static final class RecoveryCommand extends NewKeyCommand {
    @Mixin private RecoveryKeyOption recoveryKey;

    @Override
    Set<KeyFile.Role> getRoles() {
      return Set.of(KeyFile.Role.SIGNING, KeyFile.Role.RECOVERY);
    }

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      PublicKey currentKey = wallet.getBalance().join().state().getKeys().recoveryKey();
      Wallet signer = wallet;
      if (currentKey != null && !currentKey.equals(wallet.getSigner().getPublicKey())) {
        if (!currentKey.equals(recoveryKey.findExpectedKey(key.getFile(), wallet.getAddress()))) {
          throw new CommandException(
              "the wallet has recovery key %s, which only that key can replace. Give its file as --recovery-key. If it is not yours, move the funds to a new wallet now."
                  .formatted(currentKey));
        }
        Path file = recoveryKey.getFile(key.getFile());
        signer = client.loadWallet(file, Passphrases.readKeyFile(file));
      }
      return installKey(
          signer,
          KeyFile.Role.RECOVERY,
          signer::setRecoveryKey,
          "It is the wallet's only recovery key. Move it to offline storage: whoever holds it controls the wallet.");
    }
  }

  @Command(
      name = "view-key",
      description = "Issue and revoke keys that can read the wallet but not pay.")
  @Subcommands({AddViewCommand.class, ShareViewCommand.class, RevokeViewCommand.class})
  static final class ViewCommand {}

  @Command(name = "add", description = "Create a view key.")
  static final class AddViewCommand extends NewKeyCommand {
    @Option(
        names = "--all-wallets",
        description = "For an operator's wallet: the key reads every wallet of the ledger.")
    private boolean coversLedger;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      try {
        return installKey(
            wallet,
            KeyFile.Role.VIEW,
            coversLedger ? wallet::addLedgerViewKey : wallet::addNewViewKey,
            "It reads %s balance and whole history until it is revoked."
                .formatted(coversLedger ? "every wallet's" : "the wallet's"));
      } catch (CompletionException failure) {
        if (failure.getCause() instanceof ConflictException) {
          throw new CommandException(
              output + " was revoked before this command had added it, and reads nothing.",
              failure);
        }
        throw failure;
      }
    }
  }

  @Command(
      name = "share",
      description = "Add another wallet's view key, so that one feed follows both wallets.")
  static final class ShareViewCommand extends WalletSubcommand {
    @Parameters(paramLabel = "VIEW_KEY", description = "Its key file.")
    private Path viewKey;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      KeyFiles.PublicPart file = KeyFiles.readPublicPart(viewKey);
      if (file.role() != KeyFile.Role.VIEW) {
        throw new CommandException(
            viewKey + " is no view key. Create one with: tarnwell wallet view-key add");
      }
      return printRepeatableResult(wallet.addViewKey(file.publicKey()).join());
    }
  }

  @Command(name = "revoke", description = "Revoke a view key.")
  static final class RevokeViewCommand extends WalletSubcommand {
    @Parameters(
        paramLabel = "VIEW_KEY",
        description = "Its key file, or its public key as wallet keys prints it.")
    private String viewKey;

    @Override
    int runCommand(NetworkClient client, Wallet wallet) throws IOException {
      KeyFiles.PublicPart file =
          viewKey.matches("\\p{XDigit}{64}") ? null : KeyFiles.readPublicPart(Path.of(viewKey));
      PublicKey revoked = file == null ? PublicKey.parseHex(viewKey) : file.publicKey();
      // The addition of such a key may be in flight, and the revocation uses up its id.
      boolean isOwnFile =
          file != null
              && file.role() == KeyFile.Role.VIEW
              && wallet.getAddress().equals(file.getAddress());
      // The ledger would accept a mistyped key, and leave the intended one in force.
      if (!isOwnFile
          && !wallet.getBalance().join().state().getKeys().viewKeys().contains(revoked)) {
        throw new CommandException(
            revoked + " is not a view key of this wallet. List them with: tarnwell wallet keys");
      }
      return printRepeatableResult(wallet.revokeViewKey(revoked).join());
    }
  }

  @Command(
      name = "passphrase",
      description = "Set, change or remove the passphrase of a key file. Contacts nobody.")
  static final class PassphraseCommand extends BaseCommand {
    @Option(names = "--key", required = true, paramLabel = "FILE", description = "The key file.")
    private Path keyFile;

    record Rewritten(String keyFile, boolean encrypted) {}

    @Override
    public Integer call() throws IOException {
      if (!Passphrases.canChoosePassphrase()) {
        throw new CommandException("set TARNWELL_NEW_PASSPHRASE, or run the command at a terminal");
      }
      KeyFile key = Passphrases.readKeyFile(keyFile);
      char[] passphrase = Passphrases.choosePassphrase(keyFile);
      KeyFiles.replaceKeyFile(keyFile, key, passphrase);
      return printResult(
          new Rewritten(keyFile.toString(), passphrase != null),
          keyFile + (passphrase != null ? " is encrypted." : " is not encrypted."));
    }
  }

  @Command(
      name = "token",
      description = "Print a bearer token per node for reading the wallet through the HTTP API.")
  static final class TokenCommand extends ReadSubcommand {
    record Token(String url, String token) {}

    record Tokens(List<Token> nodes) {}

    @Override
    int runCommand(NetworkClient client, Wallet wallet) {
      int ledger = wallet.getAddress().ledger();
      ChainFact.Route route;
      try {
        route = client.getChain().getRoute(ledger).join();
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof ClientException cause
            && cause.getCode().isRetryable())) {
          throw failure;
        }
        // A token from the height of the stored route may have expired.
        long height = wallet.getBalance().join().header().chainHeight();
        return printTokens(wallet, client.getRoute(ledger).join(), height);
      }
      return printTokens(
          wallet, route, client.chooseCredentialHeight(ledger, route.chainHeight()).join());
    }

    private int printTokens(Wallet wallet, ChainFact.Route route, long height) {
      List<Token> tokens = new ArrayList<>();
      TextTable table = new TextTable("URL", "TOKEN");
      for (int participant : ChainQueries.getCurrentEpoch(route).listParticipants()) {
        OperatorRecord node =
            route.operators().stream()
                .filter(row -> row.id() == participant)
                .findAny()
                .orElseThrow();
        String token =
            Credential.Reader.createCredential(
                    wallet.getSigner(), route.ledger().id(), participant, height)
                .formatToken();
        tokens.add(new Token(node.apiUrl(), token));
        table.addRow(node.apiUrl(), token);
      }
      return printResult(new Tokens(tokens), table.toString());
    }
  }
}
