package org.tarnwell.cli.operator;

import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.Function;
import org.tarnwell.cli.common.CommandException;
import org.tarnwell.cli.common.Errors;
import org.tarnwell.cli.common.RequestReport;
import org.tarnwell.cli.operator.CustomerFile.Customer;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.Reason;

/**
 * Enrolls customers. The ledger enrolls a wallet at most once, which alone makes a repeat safe.
 * Request ids derive from the customer's key, so that a later run can also see what an earlier one
 * applied without any local state.
 */
final class CustomerImport {
  private static final int MAX_CALLS_IN_FLIGHT = 4096;
  private static final int PROGRESS_STEP_ROWS = 10_000;

  private final NetworkClient client;
  private final Wallet wallet;
  private final String fileName;
  private final Consumer<String> progress;

  /** A customer who is not enrolled, and an unused request id. */
  record Enrollment(Customer customer, UUID id) {}

  CustomerImport(NetworkClient client, Wallet wallet, String fileName, Consumer<String> progress) {
    this.client = client;
    this.wallet = wallet;
    this.fileName = fileName;
    this.progress = progress;
  }

  /** Changes nothing. Throws if a customer was enrolled with another balance than the file's. */
  List<Enrollment> listMissing(List<Customer> customers) {
    return runAll("Checked", customers, customer -> findEnrollment(customer, 0));
  }

  /** Changes nothing. Throws for a raw key whose wallet is not open, as that of a mistyped key. */
  void checkRawKeys(List<Enrollment> enrollments) {
    int ledger = wallet.getAddress().ledger();
    runAll(
        "Checked the keys of",
        enrollments.stream()
            .map(Enrollment::customer)
            .filter(customer -> customer.ledger() == null)
            .toList(),
        customer ->
            client
                .isWalletOpen(new Address(ledger, customer.key()))
                .thenApply(
                    isOpen -> {
                      if (!isOpen) {
                        throw new CommandException(
                            "nothing was imported:\n%s:%d: public_key names no open wallet on ledger=%d, so it may be mistyped. Use the column address, with the tw1... addresses that the customers give you."
                                .formatted(fileName, customer.line(), ledger));
                      }
                      return Optional.empty();
                    }));
  }

  /** Returns the enrollments that applied; the others had been enrolled by other means. */
  List<Enrollment> enrollAll(List<Enrollment> enrollments) {
    try {
      return runAll("Imported", enrollments, this::enrollCustomer);
    } catch (CompletionException failure) {
      throw new CommandException(
          "the import stopped early (%s). Repeat the command to continue; no row applies twice."
              .formatted(Errors.describeError(failure)),
          failure);
    }
  }

  /** A rejection consumes its id, so each attempt has its own. */
  private CompletableFuture<Optional<Enrollment>> findEnrollment(Customer customer, int attempt) {
    UUID id =
        UUID.nameUUIDFromBytes(
            ("enroll/" + customer.key() + "/" + attempt).getBytes(StandardCharsets.UTF_8));
    return client
        .findOutcome(wallet.getAddress(), id)
        .thenCompose(
            outcome ->
                switch (outcome.orElse(null)) {
                  case null ->
                      CompletableFuture.completedFuture(Optional.of(new Enrollment(customer, id)));
                  case Result.Rejection rejection when rejection.reason() != Reason.ALREADY_OPEN ->
                      findEnrollment(customer, attempt + 1);
                  case Result.Posting entry when entry.amount() != customer.balance() ->
                      throw new CommandException(
                          "nothing was imported:\n%s:%d: the wallet was imported with balance=%d, not %d. Restore the row, and pay any difference with wallet pay."
                              .formatted(
                                  fileName, customer.line(), entry.amount(), customer.balance()));
                  default -> CompletableFuture.completedFuture(Optional.empty());
                });
  }

  private CompletableFuture<Optional<Enrollment>> enrollCustomer(Enrollment enrollment) {
    Customer customer = enrollment.customer();
    return wallet
        .submitAction(enrollment.id(), new Action.Enroll(customer.key(), customer.balance()))
        .thenApply(
            result -> {
              if (result.status() == RequestResult.Status.COMPLETED) {
                return Optional.of(enrollment);
              }
              if (result.getReason() == Reason.ALREADY_OPEN) {
                return Optional.empty();
              }
              String cause =
                  result.getReason() == null
                      ? result.detail()
                      : RequestReport.createReport(result).explainFailure();
              throw new CommandException("%s:%d: %s".formatted(fileName, customer.line(), cause));
            });
  }

  /** Runs a sliding window of operations, and stops at the first failure in file order. */
  private <T> List<Enrollment> runAll(
      String verb, List<T> rows, Function<T, CompletableFuture<Optional<Enrollment>>> operation) {
    List<Enrollment> results = new ArrayList<>();
    Deque<CompletableFuture<Optional<Enrollment>>> inFlight = new ArrayDeque<>();
    Iterator<T> remaining = rows.iterator();
    for (int doneCount = 1; doneCount <= rows.size(); doneCount++) {
      while (remaining.hasNext() && inFlight.size() < MAX_CALLS_IN_FLIGHT) {
        inFlight.add(operation.apply(remaining.next()));
      }
      inFlight.remove().join().ifPresent(results::add);
      if (doneCount % PROGRESS_STEP_ROWS == 0) {
        progress.accept("%s %d of %d rows".formatted(verb, doneCount, rows.size()));
      }
    }
    return results;
  }
}
