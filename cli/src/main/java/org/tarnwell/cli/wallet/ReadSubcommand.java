package org.tarnwell.cli.wallet;

import java.util.Set;
import org.tarnwell.client.KeyFile;

/** A command that only reads, and so accepts any of the wallet's keys. */
abstract class ReadSubcommand extends WalletSubcommand {
  @Override
  Set<KeyFile.Role> getRoles() {
    return Set.of(KeyFile.Role.SIGNING, KeyFile.Role.VIEW, KeyFile.Role.RECOVERY);
  }
}
