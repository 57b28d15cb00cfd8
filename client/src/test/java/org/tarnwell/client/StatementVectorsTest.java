package org.tarnwell.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/** Runs test-vectors/statements.json. */
class StatementVectorsTest {
  record Vectors(Address wallet, List<OriginCase> origins, List<BalanceCase> balances) {}

  record OriginCase(
      String name,
      Transfer entry,
      List<Transfer> outcomes,
      List<Part> parts,
      List<Transfer> requestCredits,
      List<UUID> idsWithTerms,
      EntryOrigin origin,
      int lookupCount) {}

  record Transfer(
      EntryType type,
      UUID id,
      Address counterparty,
      String memo,
      long timeMillis,
      @Nullable UUID salt) {}

  record Part(UUID id, @Nullable String batchId, List<UUID> rowIds) {}

  record BalanceCase(EntryType type, long amount, long fee, long balance, long balanceBefore) {}

  private record CaseLookups(Address wallet, OriginCase vector, AtomicInteger lookupCount)
      implements OriginResolver.Lookups {
    @Override
    public @Nullable Result findOutcome(UUID id) {
      lookupCount.incrementAndGet();
      return vector.outcomes.stream()
          .filter(outcome -> outcome.id.equals(id))
          .map(outcome -> createEntry(wallet, outcome, 1, 0, 0).redact(Hash.ZERO))
          .findFirst()
          .orElse(null);
    }

    @Override
    public @Nullable Request findRowRequest(UUID rowId) {
      lookupCount.incrementAndGet();
      for (Part part : vector.parts) {
        if (part.rowIds.contains(rowId)) {
          List<Action.Row> rows =
              part.rowIds.stream().map(id -> new Action.Row(id, wallet, 1, "")).toList();
          Action action = new Action.MultiTransfer(rows, 0, part.id, false, part.batchId);
          return new Request(wallet, part.id, 0, action);
        }
      }
      return null;
    }

    @Override
    public Result.@Nullable Posting findRequestCredit(UUID requestId) {
      lookupCount.incrementAndGet();
      return vector.requestCredits.stream()
          .filter(credit -> RequestIds.removeAttemptNumber(credit.id).equals(requestId))
          .map(credit -> createEntry(wallet, credit, 1, 0, 0).redact())
          .findFirst()
          .orElse(null);
    }

    @Override
    public boolean hasTerms(Result.Posting debit, UUID requestId) {
      lookupCount.incrementAndGet();
      return vector.idsWithTerms.contains(debit.id());
    }
  }

  private static Vectors readVectors() throws IOException {
    Path file = Path.of(System.getProperty("tarnwell.root"), "test-vectors", "statements.json");
    return Json.readValue(Vectors.class, Files.readAllBytes(file));
  }

  private static Result.WalletEntry createEntry(
      Address wallet, Transfer transfer, long amount, long fee, long balance) {
    return new Result.WalletEntry(
        wallet.key(),
        5,
        Hash.ZERO,
        1,
        transfer.type,
        amount,
        fee,
        balance,
        transfer.id,
        transfer.counterparty,
        0,
        transfer.memo,
        transfer.timeMillis,
        transfer.salt);
  }

  static Stream<Named<OriginCase>> listOriginCases() throws IOException {
    return readVectors().origins.stream().map(vector -> Named.of(vector.name, vector));
  }

  @ParameterizedTest
  @MethodSource("listOriginCases")
  void entryHasItsOrigin(OriginCase vector) throws IOException {
    assertOrigins(vector, 1);
  }

  @Test
  void rowsOfOnePartShareALookup() throws IOException {
    assertOrigins(
        readVectors().origins.stream()
            .filter(vector -> vector.origin.batch() != null)
            .findFirst()
            .orElseThrow(),
        200);
  }

  private static void assertOrigins(OriginCase vector, int entryCount) throws IOException {
    Address wallet = readVectors().wallet;
    CaseLookups lookups = new CaseLookups(wallet, vector, new AtomicInteger());
    Result.WalletEntry entry = createEntry(wallet, vector.entry, 1, 0, 0);
    assertThat(
            new OriginResolver(wallet, lookups).createRows(Collections.nCopies(entryCount, entry)))
        .hasSize(entryCount)
        .containsOnly(new StatementRow(entry, vector.origin));
    assertThat(lookups.lookupCount).hasValue(vector.lookupCount);
  }

  @Test
  void entryShowsTheBalanceBeforeIt() throws IOException {
    Vectors vectors = readVectors();
    assertThat(vectors.balances).isNotEmpty();
    for (BalanceCase vector : vectors.balances) {
      Transfer transfer = new Transfer(vector.type, new UUID(0, 0), vectors.wallet, "", 1, null);
      Result.WalletEntry entry =
          createEntry(vectors.wallet, transfer, vector.amount, vector.fee, vector.balance);
      assertThat(StatementReader.Boundary.createBefore(entry))
          .isEqualTo(new StatementReader.Boundary(4, vector.balanceBefore));
    }
  }
}
