package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Option;

/** The key file and the ledger that select a wallet. */
final class KeyOptions {
  @Option(
      names = "--key",
      required = true,
      paramLabel = "FILE",
      description = "A key file of the wallet.")
  private Path keyFile;

  @Option(
      names = "--ledger",
      paramLabel = "ID",
      description = "The wallet's ledger. Default: the one in the key file.")
  private @Nullable Integer ledger;

  Path getFile() {
    return keyFile;
  }

  /** Needs no passphrase. */
  Address readAddress() throws IOException {
    KeyFiles.PublicPart key = KeyFiles.readPublicPart(keyFile);
    Integer walletLedger = ledger != null ? ledger : key.ledger();
    if (walletLedger == null) {
      throw new CommandException(keyFile + " names no ledger. Add --ledger ID.");
    }
    return new Address(walletLedger, Objects.requireNonNullElse(key.walletKey(), key.publicKey()));
  }
}
