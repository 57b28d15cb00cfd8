package org.tarnwell.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertAll;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.cli.cluster.ClusterSpec;
import org.tarnwell.client.ClientException;
import org.tarnwell.client.KeyFile;
import org.tarnwell.client.KeyFiles;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.client.RequestResult;
import org.tarnwell.client.RequestResult.Status;
import org.tarnwell.client.Wallet;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.AccountOrder;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Seeded sequences of key changes and repeats, each checked against a model of the wallet. */
class KeySequenceIT {
  private static final int SEED_COUNT = 16;
  private static final int ROUND_COUNT = 2;
  private static final int STEPS_PER_ROUND = 10;
  private static final int LEDGER_COUNT = 4;
  private static final long OPENING_BALANCE = 10_000;
  private static final long AMOUNT = 100;

  @Test
  void noKeyIsInstalledAgainAndNoIdAppliesTwice(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws Exception {
    ClusterSpec spec = ClusterSpec.createSpec(LEDGER_COUNT, 3).withBlockIntervalMs(2000);
    try (TestCluster cluster = TestCluster.startCluster(directory, spec);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      List<Executable> results = new ArrayList<>();
      for (int index = 0; index < SEED_COUNT; index++) {
        int seed = index;
        Future<?> result =
            executor.submit(
                () -> {
                  try (NetworkClient client = cluster.openClient()) {
                    new Sequence(cluster, client, seed).runRounds();
                    return null;
                  } catch (RuntimeException | AssertionError failure) {
                    throw new AssertionError("seed=" + seed + ": " + failure, failure);
                  }
                });
        results.add(result::get);
      }
      assertAll(results);
    }
  }

  private static final class Sequence {
    private final TestCluster cluster;
    private final NetworkClient client;
    private final Random random;
    private final Address address;
    private final KeyFile recoveryKey;

    /** The keys that have been the signing key, without duplicates. */
    private final List<KeyFile> installedKeys = new ArrayList<>();

    private final List<DelayedRotation> delayedRotations = new ArrayList<>();
    private KeyFile currentKey;
    private boolean isUsed = true;
    private int recoveryCount;

    private record DelayedRotation(
        SignedRequest request, KeyFile signer, KeyFile key, int recoveryCount) {}

    Sequence(TestCluster cluster, NetworkClient client, int seed) throws Exception {
      this.cluster = cluster;
      this.client = client;
      random = new Random(seed);
      Path keyFile = cluster.directory.resolve(seed + ".key");
      address =
          Address.parseAddress(
              cluster.createFundedWallet(keyFile, seed % LEDGER_COUNT, OPENING_BALANCE));
      recoveryKey = KeyFiles.readKeyFile(KeyFiles.getRecoveryFile(keyFile));
      currentKey = KeyFiles.readKeyFile(keyFile);
      installedKeys.add(currentKey);
    }

    /** Each round repeats a withdrawal and a deposit, with default accounts, after key changes. */
    void runRounds() throws IOException {
      for (int round = 0; round < ROUND_COUNT; round++) {
        KeyFile firstKey = currentKey;
        Wallet first = getWallet(client, firstKey);
        UUID withdrawalId = UUID.randomUUID();
        UUID depositId = UUID.randomUUID();
        requireCompleted(first.withdrawFunds(withdrawalId, AMOUNT));
        // Otherwise the first order stays in flight until repeatDeposit.
        if (random.nextInt(3) == 0) {
          first.depositFunds(depositId, first.getSigner(), AMOUNT).join();
        }
        isUsed = true;

        for (int step = 0; step < STEPS_PER_ROUND; step++) {
          runStep();
          assertThat(
                  getWallet(client, recoveryKey).getBalance().join().state().getKeys().signingKey())
              .as("signing key")
              .isEqualTo(currentKey.getPublicKey());
        }

        Wallet current = getWallet(client, currentKey);
        requireCompleted(current.withdrawFunds(withdrawalId, AMOUNT));
        if (!currentKey.equals(firstKey)) {
          requireCompleted(current.withdrawFunds(UUID.randomUUID(), AMOUNT));
        }
        repeatDeposit(depositId, firstKey, round == 0);
        // Returns once the first order is credited.
        current.depositFunds(depositId, first.getSigner(), AMOUNT).join();
        assertThat(current.getBalance().join().getBalance())
            .as("balance after the repeats")
            .isEqualTo(OPENING_BALANCE - (currentKey.equals(firstKey) ? 0 : AMOUNT));
        if (!currentKey.equals(firstKey)) {
          boolean hasFirstPaid =
              client.getChain().getAccount(firstKey.getPublicKey()).join().balance() == 0;
          current.depositFunds((hasFirstPaid ? current : first).getSigner(), AMOUNT).join();
        }
      }
    }

    /** Sends the order of firstKey together with the repeat, or after it. */
    private void repeatDeposit(UUID id, KeyFile firstKey, boolean isConcurrent) {
      Wallet wallet = getWallet(client, currentKey);
      CompletableFuture<?> repeat = wallet.depositFunds(id, wallet.getSigner(), AMOUNT);
      if (!isConcurrent) {
        repeat.join();
      }
      try {
        client
            .getChain()
            .sendOrder(
                id,
                firstKey.createSigner(client.getNetwork().networkId()),
                new AccountOrder.Deposit(address, AMOUNT),
                TestCluster.TIMEOUT)
            .join();
      } catch (CompletionException refusal) {
        assertThat(refusal).hasMessageContaining("another account has deposited id=" + id);
      }
      repeat.join();
    }

    private void runStep() throws IOException {
      KeyFile signer = random.nextBoolean() ? recoveryKey : currentKey;
      KeyFile installedKey = installedKeys.get(random.nextInt(installedKeys.size()));
      KeyFile newKey = KeyFile.generateKey(address, KeyFile.Role.SIGNING);
      switch (random.nextInt(9)) {
        case 0 -> checkRotation(signer, newKey);
        case 1 -> checkRotation(signer, installedKey);
        case 2 -> checkRotation(signer, currentKey);
        case 3 ->
            checkRotation(
                signer, delayedRotations.isEmpty() ? newKey : delayedRotations.getLast().key());
        case 4 -> sendRawRotation(installedKey);
        case 5 -> sendRawRotation(installedKeys.getFirst());
        case 6 -> delayRotation(signer, newKey);
        case 7 -> deliverRotation();
        default -> {
          requireCompleted(getWallet(client, currentKey).addViewKey(newKey.getPublicKey()));
          isUsed = true;
        }
      }
    }

    private void checkRotation(KeyFile signer, KeyFile key) {
      CompletableFuture<RequestResult> call =
          getWallet(client, signer).rotateKey(key, recoveryKey.getPublicKey());
      boolean isNewKey = !installedKeys.contains(key);
      if (isNewKey || (key.equals(currentKey) && !isUsed)) {
        requireCompleted(call);
        assertThat(call.join().isRepeat()).isEqualTo(!isNewKey);
      } else {
        assertThatThrownBy(
                call::join, "rotation to a used key, isCurrent=%s", key.equals(currentKey))
            .cause()
            .isInstanceOfSatisfying(
                ClientException.class,
                cause -> assertThat(cause.getCode()).isEqualTo(ProblemCode.CONFLICT));
      }
      if (isNewKey) {
        recordRotation(signer, key);
      }
    }

    /** Rotates as another client can, to any key. */
    private void sendRawRotation(KeyFile key) {
      requireCompleted(
          getWallet(client, currentKey)
              .submitAction(UUID.randomUUID(), new Action.SetSigningKey(key.getPublicKey())));
      recordRotation(currentKey, key);
    }

    private void delayRotation(KeyFile signer, KeyFile key) throws IOException {
      DelayingTransport transport = new DelayingTransport();
      try (NetworkClient delayed = transport.openClient(cluster)) {
        var call = getWallet(delayed, signer).rotateKey(key, recoveryKey.getPublicKey());
        var request =
            (SignedRequest) CompletableFuture.anyOf(transport.delayedRequest, call).join();
        delayedRotations.add(new DelayedRotation(request, signer, key, recoveryCount));
      }
    }

    /**
     * A later recovery, or the replacement of its key, invalidates a recovery. Any other rotation
     * needs its signer's right.
     */
    private void deliverRotation() {
      if (delayedRotations.isEmpty()) {
        return;
      }
      DelayedRotation delayed = delayedRotations.removeFirst();
      RequestResult result = client.sendRequest(delayed.request()).exceptionally(_ -> null).join();
      if (result != null && result.status() == Status.EXPIRED) {
        return;
      }
      if (delayed.signer().equals(recoveryKey)
          ? delayed.recoveryCount() == recoveryCount
              && (delayed.key().equals(currentKey) || !installedKeys.contains(delayed.key()))
          : delayed.signer().equals(currentKey)) {
        recordRotation(delayed.signer(), delayed.key());
      }
    }

    private void recordRotation(KeyFile signer, KeyFile key) {
      currentKey = key;
      isUsed = installedKeys.contains(key);
      if (!isUsed) {
        installedKeys.add(key);
      }
      if (signer.equals(recoveryKey)) {
        recoveryCount++;
      }
    }

    private Wallet getWallet(NetworkClient caller, KeyFile key) {
      return caller.getWallet(address, key.createSigner(caller.getNetwork().networkId()));
    }

    private static void requireCompleted(CompletableFuture<RequestResult> call) {
      assertThat(call.join().status()).isEqualTo(Status.COMPLETED);
    }
  }
}
