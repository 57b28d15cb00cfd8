package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.AccountAddress;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Option;

/** Finds the key that holds an operator's money. */
final class AccountKeyOption {
  @Option(
      names = "--account-key",
      paramLabel = "FILE",
      description = "The key of the operator's account. Default: DIR/account.key.")
  private @Nullable Path file;

  /** Returns the node's own key file for an operator that has one key for both. */
  Path selectFile(OperatorDirectory operator) {
    Path inDirectory = operator.resolvePath(ProcessFiles.ACCOUNT_KEY_FILE);
    return file != null ? file : Files.exists(inDirectory) ? inDirectory : operator.getKeyFile();
  }

  /** Throws unless the selected key is the one that the chain, or else init, has recorded. */
  Signer loadSigner(OperatorDirectory operator, NetworkClient client, Signer node)
      throws IOException {
    OperatorRecord row = client.getChain().getAccount(node.getPublicKey()).join().operator();
    PublicKey expected =
        row != null
            ? row.getAccountKey()
            : Objects.requireNonNullElse(
                operator.readRegistration().account(), node.getPublicKey());
    Path selected = selectFile(operator);
    if (!KeyFiles.readPublicPart(selected).publicKey().equals(expected)) {
      throw new CommandException(
          "%s is not the key of the operator's account=%s. Give that key with --account-key FILE."
              .formatted(selected, new AccountAddress(expected)));
    }
    return Passphrases.readKeyFile(selected).createSigner(node.getNetworkId());
  }

  /**
   * Returns the selected key's wallet on ledger. After a rotation, that is the wallet which the key
   * file names. Without --account-key, it must be the wallet of the operator's account.
   */
  Wallet loadWallet(OperatorDirectory operator, NetworkClient client, Signer node, int ledger)
      throws IOException {
    if (file == null && readWalletAddress(operator, ledger).key().equals(readPublicKey(operator))) {
      return client.getWallet(ledger, loadSigner(operator, client, node));
    }
    return client.getWallet(
        readWalletAddress(operator, ledger),
        Passphrases.readKeyFile(selectFile(operator)).createSigner(node.getNetworkId()));
  }

  private PublicKey readPublicKey(OperatorDirectory operator) throws IOException {
    return KeyFiles.readPublicPart(selectFile(operator)).publicKey();
  }

  private Address readWalletAddress(OperatorDirectory operator, int ledger) throws IOException {
    Address named = KeyFiles.readPublicPart(selectFile(operator)).getAddress();
    return named != null && named.ledger() == ledger
        ? named
        : new Address(ledger, readPublicKey(operator));
  }

  /** Explains a failure that means that wallet has another signing key. */
  RuntimeException explainFailure(
      OperatorDirectory operator, Wallet wallet, CompletionException failure) {
    return ChainQueries.hasProblemCode(failure, ProblemCode.UNAUTHORIZED)
        ? new CommandException(
            "wallet=%s does not accept %s. Give its current signing key with --account-key FILE."
                .formatted(wallet.getAddress(), selectFile(operator)),
            failure)
        : failure;
  }
}
