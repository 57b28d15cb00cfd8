package org.tarnwell.cli.cluster;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.GenesisUpdates;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.SignatureScheme;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Header;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.settlement.Genesis;
import org.tarnwell.settlement.GenesisAccount;
import org.tarnwell.settlement.GenesisLedger;
import org.tarnwell.settlement.GenesisOperator;
import org.tarnwell.settlement.Lottery;

/**
 * Everything that the chain and the nodes of a new network start from. Creating it does no I/O, so
 * the simulator shares it with real clusters.
 *
 * @param updates the genesis updates of each ledger, in order of id
 */
public record ClusterGenesis(
    ClusterKeys keys, NetworkDescriptor network, Genesis genesis, List<List<Update>> updates) {
  private static final int FIRST_EPOCH = 1;

  /** Creates a genesis whose addresses are placeholders, for a network without sockets. */
  public static ClusterGenesis createGenesis(ClusterSpec spec, SignatureScheme scheme) {
    return createGenesis(
        spec,
        scheme,
        ClusterAddresses.assignPorts(
            "chain.invalid", Collections.nCopies(spec.getOperatorCount(), "node.invalid"), 1));
  }

  public static ClusterGenesis createGenesis(
      ClusterSpec spec, SignatureScheme scheme, ClusterAddresses addresses) {
    int operatorCount = spec.getOperatorCount();
    if (addresses.nodes().size() != operatorCount) {
      throw new IllegalArgumentException(
          "addresses has "
              + addresses.nodes().size()
              + " nodes, expected operatorCount="
              + operatorCount);
    }
    ClusterKeys keys = ClusterKeys.createKeys(spec);
    List<GenesisOperator> operators = new ArrayList<>();
    for (ClusterAddresses.NodeAddresses node : addresses.nodes()) {
      PublicKey key = keys.createOperatorSigner(scheme, operators.size()).getPublicKey();
      operators.add(new GenesisOperator(key, node.peer(), node.getApiUrl()));
    }
    return createGenesis(spec, scheme, keys, operators, addresses.getChainUrl(), null);
  }

  /**
   * Creates a genesis from registry rows, whose node keys are those of keys.
   *
   * @param authorityPem the network's own certificate authority, if it has one
   */
  public static ClusterGenesis createGenesis(
      ClusterSpec spec,
      SignatureScheme scheme,
      ClusterKeys keys,
      List<GenesisOperator> operators,
      String chainUrl,
      @Nullable String authorityPem) {
    int operatorCount = spec.getOperatorCount();
    List<Signer> signers =
        IntStream.range(0, operatorCount)
            .mapToObj(index -> keys.createOperatorSigner(scheme, index))
            .toList();
    List<PublicKey> accountKeys =
        operators.stream()
            .map(row -> Objects.requireNonNullElse(row.account(), row.key()))
            .toList();
    List<List<Update>> updates =
        IntStream.range(0, operatorCount)
            .parallel()
            .mapToObj(
                ledger ->
                    createUpdates(
                        ledger, spec.ledgers().get(ledger), accountKeys.get(ledger), spec.seed()))
            .toList();

    List<GenesisAccount> accounts = new ArrayList<>(spec.accounts());
    List<GenesisLedger> ledgers = new ArrayList<>();
    for (int index = 0; index < operatorCount; index++) {
      accounts.add(new GenesisAccount(accountKeys.get(index), spec.getOperatorAccountBalance()));
      ledgers.add(
          createLedger(
              index, spec.ledgers().get(index), signers, updates.get(index).getLast().header()));
    }
    return new ClusterGenesis(
        keys,
        new NetworkDescriptor(
            NetworkDescriptor.VERSION,
            keys.networkId(),
            keys.createChainSigner(scheme).getPublicKey(),
            chainUrl,
            spec.blockIntervalMs(),
            authorityPem),
        new Genesis(
            Genesis.VERSION,
            keys.networkId(),
            spec.blockIntervalMs(),
            spec.blockCapacity(),
            spec.stakeAmount(),
            operators,
            accounts,
            ledgers,
            NetworkParameters.createDefaults(spec.stakeAmount())
                .withSilenceBlocks(spec.silenceBlocks())
                .withAuditors(List.of(keys.createAuditorSigner(scheme).getPublicKey())),
            spec.capacity() == null ? null : spec.capacity().createSettings(operators)),
        updates);
  }

  /** Returns the ids of the ledgers that an operator runs or co-signs at genesis. */
  public List<Integer> listHostedLedgers(int operator) {
    return IntStream.range(0, updates.size())
        .filter(
            ledger ->
                ledger == operator
                    || genesis.ledgers().get(ledger).members().stream()
                        .anyMatch(seat -> seat.operator() == operator))
        .boxed()
        .toList();
  }

  /** Returns what an operator's node receives at its first start. */
  public List<Update> listNodeUpdates(int operator) {
    return listHostedLedgers(operator).stream()
        .flatMap(ledger -> updates.get(ledger).stream())
        .toList();
  }

  /** Returns one ledger's genesis updates, for a host that needs no other ledger's. */
  public static List<Update> createUpdates(
      int ledger, LedgerSpec spec, PublicKey operatorKey, @Nullable Long seed) {
    List<Entry.OpeningBalance> wallets = new ArrayList<>(spec.wallets());
    wallets.add(new Entry.OpeningBalance(operatorKey, spec.operatorBalance()));
    return GenesisUpdates.createUpdates(
        ledger, wallets, ClusterKeys.createGenesisSalt(seed, ledger), spec.recoveryKey());
  }

  private static GenesisLedger createLedger(
      int ledger, LedgerSpec spec, List<Signer> signers, Header start) {
    List<Seat> seats = new ArrayList<>();
    for (int member : spec.members()) {
      Signer signer = signers.get(member);
      seats.add(
          new Seat(
              member,
              signer.getPublicKey(),
              Lottery.computeCommitment(Lottery.deriveSecret(signer, ledger, FIRST_EPOCH))));
    }
    return new GenesisLedger(
        ledger,
        seats,
        spec.fee(),
        spec.minimumHeadroom(),
        start.computeId(),
        start.totals().balances(),
        spec.liquidity());
  }
}
