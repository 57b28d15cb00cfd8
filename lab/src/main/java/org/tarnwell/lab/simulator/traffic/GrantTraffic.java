package org.tarnwell.lab.simulator.traffic;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import org.tarnwell.lab.simulator.runtime.Topology;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.Limits;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.crypto.Signer;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.SignedRequest;

/** Draws grants and holds, and the requests that race for their limits and reserved money. */
final class GrantTraffic {
  private static final int EXPIRY_BLOCKS = Limits.MAX_EXPIRY_BLOCKS / 2;
  private static final byte[] PREIMAGE = new byte[Hash.LENGTH];

  private final World world;
  private final SplittableRandom random;
  private final SimulatedWallets wallets;

  /** Each makes one payment. */
  private final List<Runnable> longGrants = new ArrayList<>();

  GrantTraffic(World world, SimulatedWallets wallets) {
    this.world = world;
    this.wallets = wallets;
    random = world.getRandom();
  }

  /** Creates grantCount grants and holds during the next blocks block intervals. */
  void scheduleGrants(int grantCount, double blocks) {
    for (int count = 0; count < grantCount; count++) {
      world.getLoop().scheduleAfterBlocks(random.nextDouble(blocks), this::startGrant);
    }
  }

  /** See {@link RandomTraffic#scheduleLongGrants}. */
  void scheduleLongGrants(double blocks) {
    for (int count = 0; count < 8; count++) {
      Address wallet =
          wallets.getAddress(
              random.nextInt(world.getLedgerCount()), random.nextInt(Topology.WALLETS_PER_LEDGER));
      Signer key = world.createWalletSigner(wallet.ledger(), 100);
      GrantTerms terms =
          random.nextBoolean()
              ? GrantTerms.createHold(key.getPublicKey(), drawPayee(), 1000, Duration.ofDays(1))
              : GrantTerms.createGrant(key.getPublicKey(), 1000);
      SignedRequest creation =
          wallets.signRequest(
              wallet, new Action.CreateGrant(terms, SimulatedWallets.MAX_FEE), EXPIRY_BLOCKS);
      wallets.submitRequest(creation);
      longGrants.add(() -> payUnderLongGrant(creation.request(), terms, key));
    }
    for (Runnable pay : longGrants) {
      for (int count = 0; count < 6; count++) {
        world.getLoop().scheduleAfterBlocks(random.nextDouble(blocks), pay);
      }
    }
  }

  private void payUnderLongGrant(Request creation, GrantTerms terms, Signer key) {
    long scope = GrantIds.computeScope(creation.wallet().key(), terms.key(), creation.id());
    Address payee = terms.payee() == null ? drawPayee() : terms.payee();
    Request payment =
        new Request(
            creation.wallet(),
            new UUID(scope, random.nextLong()),
            world.getChain().getHeight() + EXPIRY_BLOCKS,
            new Action.Transfer(payee, random.nextLong(150, 350), SimulatedWallets.MAX_FEE, ""),
            new GrantUse(creation.id(), false));
    wallets.submitRequest(wallets.signWithKey(key, List.of(payment)).getFirst());
  }

  private void startGrant() {
    Address wallet =
        wallets.getAddress(
            random.nextBoolean() ? 0 : random.nextInt(world.getLedgerCount()),
            random.nextInt(Topology.WALLETS_PER_LEDGER));
    Signer key = world.createWalletSigner(wallet.ledger(), 100 + random.nextInt(2));
    GrantTerms terms = drawTerms(key.getPublicKey());
    SignedRequest creation =
        wallets.signRequest(
            wallet, new Action.CreateGrant(terms, SimulatedWallets.MAX_FEE), EXPIRY_BLOCKS);
    wallets.submitRequest(creation);
    if (terms.periodSeconds() > 0 && terms.payee() == null) {
      scheduleLateRefunds(creation.request(), terms, key);
    }
    for (int burstCount = random.nextInt(1, 5); burstCount > 0; burstCount--) {
      long startMicros = random.nextLong(12_000_000);
      for (int count = random.nextInt(1, 7); count > 0; count--) {
        world
            .getLoop()
            .scheduleTask(
                startMicros + random.nextLong(200_000),
                () -> startOperation(creation.request(), terms, key));
      }
    }
  }

  /** Pays an absent wallet just before the first period ends, and others while that is refunded. */
  private void scheduleLateRefunds(Request creation, GrantTerms terms, Signer key) {
    Address wallet = creation.wallet();
    Address absent =
        wallets.getAddress(
            (wallet.ledger() + 1) % world.getLedgerCount(), Topology.WALLETS_PER_LEDGER);
    long scope = GrantIds.computeScope(wallet.key(), terms.key(), creation.id());
    long endMicros = 1_000_000 * terms.periodSeconds();
    for (long offsetMicros : List.of(-60_000, -20_000, -5_000, 5_000, 20_000, 300_000, 600_000)) {
      Action payment =
          new Action.Transfer(
              offsetMicros < 0 ? absent : wallet,
              terms.limit() * 2 / 5,
              SimulatedWallets.MAX_FEE,
              "");
      world
          .getLoop()
          .scheduleTask(
              endMicros + offsetMicros,
              () ->
                  wallets.submitRequest(
                      signAsGrantee(creation, key, new UUID(scope, random.nextLong()), payment)));
    }
  }

  private GrantTerms drawTerms(PublicKey key) {
    Duration lifetime = Duration.ofSeconds(random.nextInt(3, 30));
    GrantTerms terms;
    if (random.nextBoolean()) {
      terms =
          GrantTerms.createHold(
              key, drawPayee(), random.nextLong(100, Topology.OPENING_BALANCE * 2 / 3), lifetime);
    } else {
      terms = GrantTerms.createGrant(key, random.nextLong(100, 1000));
      terms = random.nextInt(4) == 0 ? terms : terms.withPeriod(Duration.ofSeconds(1));
      terms = random.nextBoolean() ? terms : terms.withLifetime(lifetime);
      terms = random.nextInt(4) > 0 ? terms : terms.withPayee(drawPayee());
      terms = random.nextInt(4) > 0 ? terms : terms.withMaxAmount(terms.limit() / 2);
    }
    return random.nextInt(8) > 0 ? terms : terms.withHashLock(Hashing.hashBytes(PREIMAGE));
  }

  private void startOperation(Request creation, GrantTerms terms, Signer key) {
    Address wallet = creation.wallet();
    UUID id =
        new UUID(
            GrantIds.computeScope(wallet.key(), terms.key(), creation.id()), random.nextLong());
    long largeAmount =
        random.nextLong(Topology.OPENING_BALANCE / 3, Topology.OPENING_BALANCE * 2 / 3);
    Action end = new Action.EndGrant(creation.id());
    switch (random.nextInt(24)) {
      case 0 -> wallets.submitRequest(wallets.signRequest(wallet, end, EXPIRY_BLOCKS));
      case 1 -> wallets.submitRequest(signAsGrantee(creation, key, id, end));
      case 2 ->
          wallets.submitRequest(
              wallets.signRequest(wallet, new Action.SetSigningKey(wallet.key()), EXPIRY_BLOCKS));
      case 3 -> wallets.sendPayment(wallet, drawPayee(), largeAmount);
      case 4 -> wallets.withdrawFunds(wallet, largeAmount);
      case 5 ->
          wallets.submitRequest(
              wallets.signMultiTransfer(
                  wallet, List.of(drawPayee(), drawPayee()), largeAmount / 2, true));
      case 6 -> wallets.submitOnce(wallets.signRequest(wallet, id, new Action.Cancel(), 1));
      case 7 -> wallets.readGrants(wallet);
      default -> {
        Address payee =
            terms.payee() == null || random.nextInt(8) == 0 ? drawPayee() : terms.payee();
        long amount = random.nextLong(terms.limit() / 4, terms.limit() * 3 / 4);
        String memo =
            terms.hashLock() == null || random.nextInt(3) == 0
                ? ""
                : HexFormat.of().formatHex(PREIMAGE);
        Action payment = new Action.Transfer(payee, amount, SimulatedWallets.MAX_FEE, memo);
        wallets.submitRequest(signAsGrantee(creation, key, id, payment));
        if (random.nextInt(6) == 0) {
          world
              .getLoop()
              .scheduleAfterBlocks(
                  random.nextDouble(2),
                  () -> wallets.submitRequest(signAsGrantee(creation, key, id, payment)));
        }
      }
    }
  }

  private SignedRequest signAsGrantee(Request creation, Signer key, UUID id, Action action) {
    GrantUse use = new GrantUse(creation.id(), random.nextInt(10) == 0);
    Request request = new Request(creation.wallet(), id, creation.expiry(), action, use);
    return wallets.signWithKey(key, List.of(request)).getFirst();
  }

  /** One in four is not open, so that a payment to another ledger is refunded. */
  private Address drawPayee() {
    return wallets.getAddress(
        random.nextInt(world.getLedgerCount()), random.nextInt(Topology.WALLETS_PER_LEDGER + 1));
  }
}
