package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.util.Set;
import org.tarnwell.cli.common.IdOption;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import picocli.CommandLine.Mixin;

/** A command of the key that spends a grant or hold. */
abstract class GranteeSubcommand extends WalletSubcommand {
  @Mixin private GranteeOptions options;
  @Mixin IdOption id;

  abstract int runCommand(Grantee grantee) throws IOException;

  @Override
  final Set<KeyFile.Role> getRoles() {
    return Set.of(KeyFile.Role.SIGNING, KeyFile.Role.GRANT);
  }

  @Override
  final int runCommand(NetworkClient client, Wallet wallet) throws IOException {
    Grantee grantee = options.findGrantee(client, wallet, key.getFile());
    if (grantee == null) {
      throw createUsageError(
          key.getFile()
              + " is not the key file of a hold. Give that file, or add --payer and --hold if the hold names this key.");
    }
    return runInGrantScope(
        id.getId(), () -> options.resolveKey(grantee, wallet, id.getId()), this::runCommand);
  }
}
