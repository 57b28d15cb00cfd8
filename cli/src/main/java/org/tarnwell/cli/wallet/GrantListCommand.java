package org.tarnwell.cli.wallet;

import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.common.TextTable;
import org.tarnwell.client.Grantee;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Grant;
import org.tarnwell.protocol.wallet.GrantTerms;
import picocli.CommandLine.Mixin;

/** Prints the open grants or the open holds: all for a wallet's key, and its own for a grant's. */
abstract class GrantListCommand extends WalletSubcommand {
  @Mixin private GranteeOptions options;

  /**
   * One grant or hold.
   *
   * @param remaining of the limit, in the current period
   * @param held the remaining amount and the reserved fees of a hold
   */
  record Row(
      UUID id,
      PublicKey publicKey,
      long limit,
      long remaining,
      long held,
      @Nullable Long maxAmount,
      @Nullable Address payee,
      @Nullable Long periodSeconds,
      @Nullable String periodEnd,
      @Nullable String expires,
      @Nullable Hash hashLock) {}

  record Grants(List<Row> grants) {}

  record Holds(List<Row> holds) {}

  abstract boolean listsHolds();

  @Override
  final Set<KeyFile.Role> getRoles() {
    return Set.of(KeyFile.Role.values());
  }

  @Override
  final int runCommand(NetworkClient client, Wallet wallet) throws IOException {
    Grantee grantee = options.findGrantee(client, wallet, key.getFile());
    List<Grant> grants =
        grantee == null
            ? wallet.getGrants().readGrants().join().grants()
            : grantee.readGrant().join().stream().toList();
    List<Row> rows =
        grants.stream()
            .filter(grant -> grant.terms().isHold() == listsHolds())
            .map(GrantListCommand::createRow)
            .toList();
    TextTable table =
        new TextTable(
            "ID", "LIMIT", "REMAINING", "PER PAYMENT", "RENEWS", "EXPIRES", "PAYEE", "HASH LOCK");
    rows.forEach(
        row ->
            table.addRow(
                row.id,
                row.limit,
                row.remaining,
                row.maxAmount,
                row.periodEnd,
                row.expires,
                row.payee,
                row.hashLock));
    return printResult(listsHolds() ? new Holds(rows) : new Grants(rows), table.toString());
  }

  private static Row createRow(Grant grant) {
    GrantTerms terms = grant.terms();
    return new Row(
        grant.id(),
        terms.key(),
        terms.limit(),
        grant.getRemainingAmount(),
        grant.getHeldAmount(grant.createdMillis()),
        terms.maxAmount() == 0 ? null : terms.maxAmount(),
        terms.payee(),
        terms.periodSeconds() == 0 ? null : terms.periodSeconds(),
        formatTime(grant.getPeriodEndMillis()),
        formatTime(grant.getExpiryMillis()),
        terms.hashLock());
  }

  private static @Nullable String formatTime(long timeMillis) {
    return timeMillis == Long.MAX_VALUE ? null : Instant.ofEpochMilli(timeMillis).toString();
  }
}
