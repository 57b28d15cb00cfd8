package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.UsageException;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Option;

/** Selects the grant or hold under which a key acts, unless its key file does. */
final class GranteeOptions {
  @Option(
      names = "--payer",
      paramLabel = "ADDRESS",
      description =
          "The wallet that created a grant or hold for the public key of --key. Needs --grant.")
  private @Nullable Address payer;

  @Option(
      names = {"--grant", "--hold"},
      paramLabel = "ID",
      description = "The id of that grant or hold.")
  private @Nullable UUID grantId;

  /** Returns grantee in the scope of requestId, which may be that of a key that wallet replaced. */
  Grantee resolveKey(Grantee grantee, Wallet wallet, UUID requestId) {
    if (payer == null || wallet.getSigner().getPublicKey().equals(wallet.getAddress().key())) {
      return grantee;
    }
    return grantee.resolveKey(List.of(requestId)).join();
  }

  /** Returns null if the key acts for its own wallet. */
  @Nullable Grantee findGrantee(NetworkClient client, Wallet wallet, Path keyFile)
      throws IOException {
    if ((payer == null) != (grantId == null)) {
      throw new UsageException("give both --payer and --grant, or neither");
    }
    if (payer != null && grantId != null) {
      return client.getGrantee(payer, grantId, wallet.getSigner());
    }
    UUID fileGrantId = KeyFiles.readPublicPart(keyFile).grantId();
    return fileGrantId == null
        ? null
        : client.getGrantee(wallet.getAddress(), fileGrantId, wallet.getSigner());
  }
}
