package org.tarnwell.cli.operator;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletionException;
import org.tarnwell.cli.common.ChainQueries;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.CsvTable;
import org.tarnwell.cli.operator.CustomerFile.Customer;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Address;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "import",
    description =
        "Open and fund customers' wallets from the operator's wallet. Checks the whole file first, and is safe to repeat.")
final class ImportCommand extends NetworkSubcommand {
  @Parameters(
      paramLabel = "FILE.csv",
      description = "A header row with the columns address and balance, then one row per customer.")
  private Path file;

  @Option(names = "--dry-run", description = "Check the file and the funds, and change nothing.")
  private boolean dryRun;

  @Mixin private AccountKeyOption accountKey;
  @Mixin private LedgerOption ledgerOption;

  /**
   * The counts of an import.
   *
   * @param imported rows that this run applied, or in a dry run would apply
   * @param amount the sum of their balances
   */
  record Imported(
      int ledger, boolean dryRun, int rows, int imported, int alreadyImported, long amount) {}

  @Override
  int runCommand(OperatorDirectory operator, NetworkClient client, Signer signer)
      throws IOException, InterruptedException {
    List<Customer> customers =
        CustomerFile.parseCustomers(CsvTable.readTable(file, CustomerFile.LAYOUT));
    int ledger = ledgerOption.selectOperatedLedger(client, signer);
    for (Customer customer : customers) {
      if (customer.ledger() != null && customer.ledger() != ledger) {
        throw new CommandException(
            "nothing was imported:\n%s:%d: the address is on ledger=%d, expected %d"
                .formatted(file, customer.line(), customer.ledger(), ledger));
      }
    }
    Wallet wallet = accountKey.loadWallet(operator, client, signer, ledger);
    Address expected =
        new Address(
            ledger,
            ChainQueries.getCurrentEpoch(client.getChain().getRoute(ledger).join())
                .getAccountKey());
    if (!wallet.getAddress().equals(expected)) {
      throw new CommandException(
          "%s is not a key of the operator's wallet=%s. Give that key with --account-key FILE."
              .formatted(accountKey.selectFile(operator), expected));
    }
    long balance;
    try {
      balance = wallet.getGrants().readGrants().join().getAvailable();
    } catch (CompletionException failure) {
      throw accountKey.explainFailure(operator, wallet, failure);
    }
    CustomerImport importer =
        new CustomerImport(client, wallet, file.toString(), this::printDiagnostic);
    List<CustomerImport.Enrollment> missing =
        importer.listMissing(
            expected.key().equals(signer.getPublicKey())
                ? customers
                : excludeImported(client, client.getWallet(ledger, signer), customers));
    importer.checkRawKeys(missing);

    BigInteger total =
        missing.stream()
            .map(row -> BigInteger.valueOf(row.customer().balance()))
            .reduce(BigInteger.ZERO, BigInteger::add);
    if (total.compareTo(BigInteger.valueOf(balance)) > 0) {
      throw new CommandException(
          "nothing was imported: the rows need %d, but the operator's wallet has available=%d. Fund it with: tarnwell wallet deposit --network %s --key %s --ledger %d --amount %d"
              .formatted(
                  total,
                  balance,
                  operator.getNetworkFile(),
                  accountKey.selectFile(operator),
                  ledger,
                  total.subtract(BigInteger.valueOf(balance))));
    }
    List<CustomerImport.Enrollment> applied = dryRun ? missing : importer.enrollAll(missing);
    long amount = applied.stream().mapToLong(row -> row.customer().balance()).sum();
    int skippedCount = customers.size() - applied.size();
    return printResult(
        new Imported(ledger, dryRun, customers.size(), applied.size(), skippedCount, amount),
        "%s %d wallets with a total of %d into ledger %d; %d were imported before."
            .formatted(
                dryRun ? "Would import" : "Imported",
                applied.size(),
                amount,
                ledger,
                skippedCount));
  }

  /** Before separate-key, the imports came from nodeWallet, which holds their outcomes. */
  private List<Customer> excludeImported(
      NetworkClient client, Wallet nodeWallet, List<Customer> customers) {
    try {
      nodeWallet.getBalance().join();
    } catch (CompletionException failure) {
      // The wallet was never opened, or its key has been rotated.
      if (ChainQueries.hasProblemCode(failure, ProblemCode.NOT_FOUND)
          || ChainQueries.hasProblemCode(failure, ProblemCode.UNAUTHORIZED)) {
        return customers;
      }
      throw failure;
    }
    CustomerImport importer =
        new CustomerImport(client, nodeWallet, file.toString(), this::printDiagnostic);
    return importer.listMissing(customers).stream()
        .map(CustomerImport.Enrollment::customer)
        .toList();
  }
}
