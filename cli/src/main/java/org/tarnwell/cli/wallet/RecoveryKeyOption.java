package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Option;

/** The file of a wallet's recovery key. */
final class RecoveryKeyOption {
  @Option(
      names = "--recovery-key",
      paramLabel = "FILE",
      description = "The recovery key's file. Default: the name of --key, plus .recovery.")
  private @Nullable Path chosenFile;

  Path getFile(Path keyFile) {
    return chosenFile != null ? chosenFile : KeyFiles.getRecoveryFile(keyFile);
  }

  /** As {@link #findPublicKey}, but also accepts a key of no single wallet, as a gateway's is. */
  @Nullable PublicKey findExpectedKey(Path keyFile, Address wallet) throws IOException {
    KeyFiles.PublicPart key = chosenFile == null ? null : KeyFiles.readPublicPart(chosenFile);
    return key != null && key.ledger() == null ? key.publicKey() : findPublicKey(keyFile, wallet);
  }

  /** Returns null if no file is chosen and the default one is missing. Needs no passphrase. */
  @Nullable PublicKey findPublicKey(Path keyFile, Address wallet) throws IOException {
    Path file = getFile(keyFile);
    if (chosenFile == null && !Files.exists(file)) {
      return null;
    }
    KeyFiles.PublicPart key = KeyFiles.readPublicPart(file);
    if (key.role() != KeyFile.Role.RECOVERY || !wallet.equals(key.getAddress())) {
      throw new CommandException(file + " is not a recovery key of wallet=" + wallet);
    }
    return key.publicKey();
  }
}
