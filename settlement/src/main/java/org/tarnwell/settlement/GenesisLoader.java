package org.tarnwell.settlement;

import java.util.List;
import org.tarnwell.protocol.chain.CapacitySettings;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.Seat;
import org.tarnwell.protocol.chain.Vault;
import org.tarnwell.protocol.chain.VaultEvent;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Signer;

/** Validates a genesis and builds the state that block 1 publishes. */
final class GenesisLoader {
  private GenesisLoader() {}

  static ChainState createState(Genesis genesis, Signer chainSigner, ChainArchive archive) {
    if (genesis.version() != Genesis.VERSION) {
      throw new IllegalArgumentException(
          "genesis has version=" + genesis.version() + "; expected " + Genesis.VERSION);
    }
    if (genesis.blockCapacity() < 1 || genesis.blockIntervalMs() < 1 || genesis.stakeAmount() < 1) {
      throw new IllegalArgumentException(
          "blockCapacity=%d, blockIntervalMs=%d and stakeAmount=%d must be at least 1"
              .formatted(
                  genesis.blockCapacity(), genesis.blockIntervalMs(), genesis.stakeAmount()));
    }
    ChainState state =
        new ChainState(
            new ChainState.Parameters(
                genesis.networkId(),
                chainSigner.getPublicKey(),
                genesis.blockCapacity(),
                genesis.stakeAmount(),
                sumSupply(genesis)),
            archive);
    for (GenesisOperator operator : genesis.operators()) {
      if (state.findOperatorByKey(operator.key()) != null
          || (operator.account() != null && state.findOperatorByKey(operator.account()) != null)) {
        throw new IllegalArgumentException(
            "genesis lists operator key=" + operator.key() + " or its account twice");
      }
      state.putOperator(
          new OperatorRecord(
              state.operators.size(),
              operator.key(),
              operator.peerAddress(),
              operator.apiUrl(),
              false,
              0,
              0,
              operator.account(),
              false));
    }
    genesis.accounts().forEach(account -> state.adjustBalance(account.key(), account.balance()));
    genesis.ledgers().forEach(ledger -> addLedger(state, ledger));
    if (genesis.capacity() != null) {
      applyCapacity(state, genesis.capacity());
    }
    state.recountOperatorLoads();
    return state;
  }

  private static void applyCapacity(ChainState state, CapacitySettings settings) {
    try {
      state.capacity.checkSettings(settings, state.ledgers.size());
    } catch (RefusedException invalid) {
      throw new IllegalArgumentException("genesis capacity: " + invalid.getMessage(), invalid);
    }
    state.capacity.applySettings(settings);
  }

  private static long sumSupply(Genesis genesis) {
    long supply = 0;
    for (GenesisAccount account : genesis.accounts()) {
      supply = addSupply(supply, account.balance());
    }
    for (GenesisLedger ledger : genesis.ledgers()) {
      supply =
          addSupply(
              addSupply(addSupply(supply, genesis.stakeAmount()), ledger.allocated()),
              ledger.liquidity());
    }
    return supply;
  }

  private static long addSupply(long supply, long amount) {
    if (amount < 0 || amount > Long.MAX_VALUE - supply) {
      throw new IllegalArgumentException(
          "genesis amount=" + amount + " is negative or overflows supply=" + supply);
    }
    return supply + amount;
  }

  private static void addLedger(ChainState state, GenesisLedger ledger) {
    int id = state.ledgers.size();
    OperatorRecord operator = state.findOperator(ledger.operator());
    if (operator == null
        || !SeatDraw.isValidQuorumSize(ledger.members().size())
        || ledger.start().ledger() != id
        || ledger.fee() < 0
        || ledger.minimumHeadroom() < 0) {
      throw new IllegalArgumentException(
          "genesis ledger="
              + id
              + " needs a registered operator, 3, 5 or 7 members,"
              + " a start on that ledger, and a non-negative fee and minimumHeadroom: "
              + ledger);
    }
    int previousMember = -1;
    for (Seat seat : ledger.members()) {
      OperatorRecord member = state.findOperator(seat.operator());
      if (member == null
          || !member.key().equals(seat.key())
          || member.id() <= previousMember
          || member.id() == operator.id()) {
        throw new IllegalArgumentException(
            "genesis ledger="
                + id
                + " has member="
                + seat.operator()
                + "; members must be registered with their keys, ascending, and distinct from the operator");
      }
      previousMember = member.id();
    }
    Vault vault = new Vault(ledger.allocated() + ledger.liquidity(), 0, 0, 0, 0);
    state.ledgers.add(
        new LedgerState(
            new LedgerRecord(
                id,
                ledger.fee(),
                ledger.minimumHeadroom(),
                ledger.members().size(),
                1,
                1,
                0,
                2,
                state.parameters.stakeAmount(),
                vault,
                null),
            ledger.start(),
            state.archive));
    state.putEpoch(
        new EpochRecord(
            id,
            1,
            operator.id(),
            operator.key(),
            List.copyOf(ledger.members()),
            EpochRecord.State.ACTIVE,
            1,
            0,
            Hash.ZERO,
            ledger.start(),
            null,
            operator.account(),
            0));
    state.addVaultEvent(
        new VaultEvent(
            id, VaultEvent.Kind.ADD_LIQUIDITY, ledger.liquidity(), operator.getAccountKey(), null));
  }
}
