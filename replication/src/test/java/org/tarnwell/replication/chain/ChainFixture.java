package org.tarnwell.replication.chain;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.tarnwell.protocol.Workers;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Accusation;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.EpochRequest;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.SignedAccusation;
import org.tarnwell.protocol.chain.SignedBlock;
import org.tarnwell.protocol.chain.SignedCheckpoint;
import org.tarnwell.protocol.chain.SignedExtractPage;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Ed25519;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.crypto.Verifier;
import org.tarnwell.protocol.update.Attestation;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.NodeSignature;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.Totals;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.host.CheckpointSource;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.storage.MemoryStore;
import org.tarnwell.settlement.Chain;
import org.tarnwell.settlement.Genesis;
import org.tarnwell.settlement.GenesisAccount;
import org.tarnwell.settlement.GenesisLedger;
import org.tarnwell.settlement.GenesisOperator;
import org.tarnwell.settlement.Lottery;

/**
 * A chain and a view of it. Operator i runs ledger i, whose members are the next five operators.
 */
public final class ChainFixture {
  static final int OPERATOR_COUNT = 8;
  static final long STAKE = 1000;
  static final long ACCOUNT_BALANCE = 100_000;
  static final long LIQUIDITY = 500;

  private final int operatorCount;
  final List<Signer> signers;
  final Verifier verifier = new Verifier(Ed25519.SCHEME, Hash.ZERO);
  public final MemoryStore store = new MemoryStore();
  final List<Transaction> submitted = new ArrayList<>();
  final Chain chain;
  public ChainView view;

  /** Ends before the first block that a test creates without {@link #createBlock}. */
  private final CheckpointIndex checkpoints;

  /** Supports only submitTransaction, fetchAccount, syncStore and checkpoints. */
  public final NodeHost host;

  public ChainFixture() {
    this(
        OPERATOR_COUNT,
        ledger -> IntStream.rangeClosed(1, 5).map(offset -> (ledger + offset) % OPERATOR_COUNT));
  }

  ChainFixture(int operatorCount, IntFunction<IntStream> listMembers) {
    this(operatorCount, listMembers, ACCOUNT_BALANCE);
  }

  ChainFixture(int operatorCount, IntFunction<IntStream> listMembers, long accountBalance) {
    this.operatorCount = operatorCount;
    signers = IntStream.rangeClosed(0, operatorCount).mapToObj(ChainFixture::createSigner).toList();
    List<GenesisOperator> operators = new ArrayList<>();
    List<GenesisAccount> accounts = new ArrayList<>();
    List<GenesisLedger> ledgers = new ArrayList<>();
    for (int index = 0; index < operatorCount; index++) {
      int id = index;
      operators.add(new GenesisOperator(getKey(id), "a:1", "http://a"));
      accounts.add(new GenesisAccount(getKey(id), accountBalance));
      List<Seat> members =
          listMembers
              .apply(id)
              .sorted()
              .mapToObj(
                  member ->
                      new Seat(
                          member,
                          getKey(member),
                          Lottery.computeCommitment(
                              Lottery.deriveSecret(signers.get(member), id, 1))))
              .toList();
      ledgers.add(new GenesisLedger(id, members, 1, 0, UpdateId.createOrigin(id), 0, LIQUIDITY));
    }
    Chain created =
        Chain.createChain(
            new Genesis(Genesis.VERSION, Hash.ZERO, 1000, 50, STAKE, operators, accounts, ledgers),
            signers.getLast(),
            verifier);
    chain = created;
    checkpoints =
        new CheckpointIndex(
            new MemoryStore(), signers.getLast(), new CheckpointIndex.Schedule(10, 8));
    host =
        (NodeHost)
            Proxy.newProxyInstance(
                NodeHost.class.getClassLoader(),
                new Class<?>[] {NodeHost.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("getTimeMicros")) {
                    return 0L;
                  }
                  if (method.getName().equals("getWorkers")) {
                    return Workers.INLINE;
                  }
                  if (method.getName().equals("getCheckpointSource")) {
                    return new IndexSource(checkpoints);
                  }
                  if (method.getName().equals("syncStore")) {
                    ((Runnable) arguments[0]).run();
                  } else if (method.getName().equals("fetchAccount")) {
                    @SuppressWarnings("unchecked")
                    var callback = (Consumer<ChainFact.Account>) arguments[1];
                    callback.accept(created.getAccount((PublicKey) arguments[0]));
                  } else if (arguments[0] instanceof Transaction transaction) {
                    submitted.add(transaction);
                    created.submitTransaction(transaction);
                  }
                  return null;
                });
    view = new ChainView(store, createSettings(0));
    createBlock();
  }

  private record IndexSource(CheckpointIndex index) implements CheckpointSource {
    @Override
    public void fetchCheckpoint(long fromHeight, Consumer<SignedCheckpoint> callback) {
      callback.accept(index.findCheckpoint(fromHeight));
    }

    @Override
    public void fetchExtracts(int ledger, long fromHeight, Consumer<SignedExtractPage> callback) {
      callback.accept(index.findExtracts(ledger, fromHeight));
    }
  }

  private static Signer createSigner(int id) {
    byte[] seed = new byte[SignatureScheme.SEED_LENGTH];
    seed[0] = (byte) id;
    return new Signer(Ed25519.SCHEME, Hash.ZERO, seed);
  }

  PublicKey getKey(int id) {
    return signers.get(id).getPublicKey();
  }

  public NodeSettings createSettings(int id) {
    return new NodeSettings(
        new NetworkDescriptor(
            NetworkDescriptor.VERSION, Hash.ZERO, getKey(operatorCount), "http://a", 1000),
        signers.get(id),
        verifier,
        0,
        false);
  }

  Block createBlock() {
    SignedBlock signed = chain.createBlock(0);
    assertThat(view.applyBlock(signed)).isTrue();
    if (signed.block().height() == checkpoints.getHeight() + 1) {
      checkpoints.addBlock(signed, view);
    }
    return signed.block();
  }

  void submitValid(Transaction transaction) {
    assertThat(chain.submitTransaction(transaction)).isNull();
  }

  LedgerRecord getLedger(int ledger) {
    return Objects.requireNonNull(view.findLedger(ledger));
  }

  EpochRecord getEpoch(int ledger) {
    return Objects.requireNonNull(view.findCurrentEpoch(ledger));
  }

  long getBalance(int id) {
    return chain.getAccount(getKey(id)).balance();
  }

  void requestEpoch(int ledger, EpochRequest.Kind kind) {
    EpochRequest request =
        new EpochRequest(ledger, getEpoch(ledger).epoch(), getEpoch(ledger).operator(), kind);
    submitValid(
        new Transaction.RequestEpoch(request, signers.get(request.signer()).signRecord(request)));
  }

  void submitAccusations(int ledger, int accused, Accusation.Kind kind) {
    submitValid(
        new Transaction.Accuse(
            getEpoch(ledger).listMembers().stream()
                .map(
                    member -> {
                      Accusation accusation =
                          new Accusation(
                              ledger,
                              getEpoch(ledger).epoch(),
                              member,
                              accused,
                              kind,
                              view.getHeight());
                      return new SignedAccusation(
                          accusation, signers.get(member).signRecord(accusation));
                    })
                .toList()));
  }

  QuorumProof.Certificate certifyHeader(Header header) {
    Attestation attestation = new Attestation(Attestation.Kind.COSIGN, header.computeId());
    return new QuorumProof.Certificate(
        header,
        getEpoch(header.ledger()).listMembers().stream()
            .limit(getEpoch(header.ledger()).getThresholds().majority())
            .map(member -> new NodeSignature(member, signers.get(member).signRecord(attestation)))
            .toList());
  }

  /** Submits a handover, far above any test's updates, for every ledger with a pending epoch. */
  void submitHandovers() {
    for (LedgerRecord ledger : view.listLedgers()) {
      if (ledger.pendingEpoch() != 0) {
        submitValid(
            new Transaction.AddCertificate(
                certifyHeader(
                    new Header(
                        ledger.id(),
                        ledger.currentEpoch(),
                        10_000L * ledger.currentEpoch(),
                        Hash.ZERO,
                        1,
                        Hash.ZERO,
                        Hash.ZERO,
                        Hash.ZERO,
                        Hash.ZERO,
                        new Totals(0, 0, 0, 0, 0, 0, 0),
                        ledger.pendingEpoch()))));
      }
    }
  }

  /** Runs blocks in which the running nodes do their submitter and every handover completes. */
  void runSubmitters(int blockCount, IntPredicate isRunning, IntPredicate hasCapacity) {
    for (int index = 0; index < blockCount; index++) {
      IntStream.range(0, operatorCount)
          .filter(isRunning)
          .forEach(
              id -> {
                TransactionSubmitter submitter =
                    new TransactionSubmitter(createSettings(id), host, view);
                submitter.setCapacityCheck(_ -> hasCapacity.test(id));
                submitter.submitOutstanding(id);
              });
      submitHandovers();
      createBlock();
    }
  }
}
