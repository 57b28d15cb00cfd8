package org.tarnwell.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.ProcessFiles;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Passphrases;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.AccountAddress;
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
    return loadAnySigner(operator, node);
  }

  /** Accepts any key, such as a former account's. */
  Signer loadAnySigner(OperatorDirectory operator, Signer node) throws IOException {
    return Passphrases.readKeyFile(selectFile(operator)).createSigner(node.getNetworkId());
  }

  boolean isChosen() {
    return file != null;
  }
}
