package org.tarnwell.lab.simulator.invariant;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.GrantIds;
import org.tarnwell.protocol.wallet.GrantTerms;
import org.tarnwell.protocol.wallet.GrantUse;
import org.tarnwell.protocol.wallet.Reason;
import org.tarnwell.protocol.wallet.Request;
import org.tarnwell.protocol.wallet.RequestKey;
import org.tarnwell.protocol.wallet.SignedRequest;

/**
 * Follows grants and holds through the committed results alone. No payment exceeds its grant's
 * terms, nobody else spends held money or uses a grant's ids, and a payee gets what is held. A key
 * that a succession has replaced does nothing under a grant.
 */
final class GrantLimits implements CommittedUpdateListener {
  private static final int GUARANTEED_PAYMENT_COUNT = 4;

  private record Payment(long period, long amount) {}

  /** isRepairing tells whether a channel was held before or after the update. */
  private record Commit(Update update, List<Result> results, boolean isRepairing) {}

  private static final class OpenGrant {
    final GrantTerms terms;
    final long createdMillis;

    /** By id, without the refunded ones. */
    final Map<UUID, Payment> payments = new HashMap<>();

    int debitCount;

    OpenGrant(GrantTerms terms, long createdMillis) {
      this.terms = terms;
      this.createdMillis = createdMillis;
    }

    long getPeriod(long timeMillis) {
      return terms.periodSeconds() == 0
          ? 0
          : (timeMillis - createdMillis) / 1000 / terms.periodSeconds();
    }

    void addPayment(Result.WalletEntry debit) {
      payments.put(debit.id(), new Payment(getPeriod(debit.timeMillis()), debit.amount()));
      debitCount++;
    }

    long getRemainingAmount(long timeMillis) {
      return terms.limit()
          - payments.values().stream()
              .filter(payment -> payment.period == getPeriod(timeMillis))
              .mapToLong(Payment::amount)
              .sum();
    }

    boolean allowsTransfer(Action.Transfer transfer, long timeMillis) {
      return transfer.amount() <= getRemainingAmount(timeMillis)
          && (terms.maxAmount() == 0 || transfer.amount() <= terms.maxAmount())
          && (terms.payee() == null || terms.payee().equals(transfer.recipient()))
          && (terms.hashLock() == null
              || terms
                  .hashLock()
                  .equals(Hashing.hashBytes(HexFormat.of().parseHex(transfer.memo()))));
    }
  }

  private final Map<Address, Map<UUID, OpenGrant>> grantsByWallet = new HashMap<>();
  private final Map<Address, Long> balances = new HashMap<>();

  /** By the ledger that has saved them, and then by wallet. */
  private final Map<Integer, Map<Address, Result.KeySuccession>> successions = new HashMap<>();

  /** A repair has repeated a debit or withdrawal of each, which may have taken held money. */
  private final Set<Address> repairedWallets = new HashSet<>();

  private final Set<Integer> repairingLedgers = new HashSet<>();
  private final Map<Integer, List<Commit>> revocableCommits = new HashMap<>();

  /** Their state is cleared, and follows from revocableCommits. */
  private final Set<Integer> staleLedgers = new HashSet<>();

  private final FaultModel model;
  private final IntFunction<Ledger> getReferenceLedger;

  GrantLimits(FaultModel model, IntFunction<Ledger> getReferenceLedger) {
    this.model = model;
    this.getReferenceLedger = getReferenceLedger;
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    if (staleLedgers.remove(ledger)) {
      Objects.requireNonNull(revocableCommits.get(ledger)).forEach(this::applyCommit);
    }
    boolean wasRepairing = repairingLedgers.remove(ledger);
    boolean isRepairing = !getReferenceLedger.apply(ledger).listHeldPeers().isEmpty();
    if (isRepairing) {
      repairingLedgers.add(ledger);
    }
    Commit commit = new Commit(update, results, wasRepairing || isRepairing);
    if (model.mayLoseCommits(ledger)) {
      revocableCommits.computeIfAbsent(ledger, _ -> new ArrayList<>()).add(commit);
    }
    applyCommit(commit);
  }

  private void applyCommit(Commit commit) {
    Update update = commit.update;
    int ledger = update.header().ledger();
    long timeMillis = update.header().timeMillis();
    Map<RequestKey, SignedRequest> requests = new HashMap<>();
    for (Entry entry : update.body().entries()) {
      if (entry instanceof Entry.Submission(SignedRequest signed)) {
        Request request = signed.request();
        request
            .listIds()
            .forEach(id -> requests.put(new RequestKey(request.wallet().key(), id), signed));
      }
    }
    for (Result result : commit.results) {
      Request request = result.findRequest();
      if (result instanceof Result.WalletEntry entry) {
        SignedRequest signed =
            entry.type().isRequestOutcome()
                ? requests.get(new RequestKey(entry.wallet(), entry.id()))
                : null;
        addEntry(new Address(ledger, entry.wallet()), entry, signed);
      } else if (result instanceof Result.KeySuccession succession) {
        successions
            .computeIfAbsent(ledger, _ -> new HashMap<>())
            .put(succession.wallet(), succession);
      } else if (request != null) {
        SignedRequest signed =
            Objects.requireNonNull(
                requests.get(new RequestKey(request.wallet().key(), request.id())));
        Map<UUID, OpenGrant> grants = getOpenGrants(request.wallet(), timeMillis);
        checkScope(grants, signed, request.id());
        if (result instanceof Result.Rejection rejection) {
          checkRejection(grants, signed, rejection.reason(), commit);
        } else if (result instanceof Result.GrantOutcome) {
          applyChange(grants, signed, timeMillis);
        }
      }
    }
  }

  @Override
  public void onVoided(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    List<Commit> commits = Objects.requireNonNull(revocableCommits.get(ledger));
    commits.removeLast();
    Stream.of(grantsByWallet.keySet(), balances.keySet(), repairedWallets)
        .forEach(wallets -> wallets.removeIf(wallet -> wallet.ledger() == ledger));
    successions.remove(ledger);
    staleLedgers.add(ledger);
  }

  private Map<UUID, OpenGrant> getOpenGrants(Address wallet, long timeMillis) {
    Map<UUID, OpenGrant> grants = grantsByWallet.computeIfAbsent(wallet, _ -> new HashMap<>());
    grants
        .values()
        .removeIf(
            grant ->
                grant.terms.lifetimeSeconds() > 0
                    && (timeMillis - grant.createdMillis) / 1000 >= grant.terms.lifetimeSeconds());
    return grants;
  }

  private void addEntry(Address wallet, Result.WalletEntry entry, @Nullable SignedRequest signed) {
    long timeMillis = entry.timeMillis();
    Map<UUID, OpenGrant> grants = getOpenGrants(wallet, timeMillis);
    balances.put(wallet, entry.balance());
    if (entry.type() == EntryType.REFUND) {
      grants.values().forEach(grant -> grant.payments.remove(entry.id()));
    } else if (entry.type() == EntryType.SIGNING_KEY_SET) {
      grants.values().removeIf(grant -> !grant.terms.isHold());
    } else if (signed == null && entry.type().isOutflow()) {
      addRepeatedOutflow(wallet, grants, entry);
    }
    if (signed != null) {
      checkScope(grants, signed, entry.id());
      GrantUse use = signed.request().grant();
      if (use != null) {
        OpenGrant grant = findGrant(grants, signed);
        if (grant == null
            || !(signed.request().action() instanceof Action.Transfer transfer)
            || !grant.allowsTransfer(transfer, timeMillis)
            || !canPay(grant, signed)) {
          throw new InvariantViolation(
              "GrantsKeepTheirTerms", "request=%s has entry=%s", signed, entry);
        }
        grant.addPayment(entry);
        if (use.isFinal()) {
          grants.remove(use.grantId());
        }
      }
    }
    checkHeldAmount(wallet, timeMillis);
  }

  private void addRepeatedOutflow(
      Address wallet, Map<UUID, OpenGrant> grants, Result.WalletEntry entry) {
    repairedWallets.add(wallet);
    grants.forEach(
        (grantId, grant) -> {
          if (GrantIds.isInScope(
              GrantIds.computeScope(wallet.key(), grant.terms.key(), grantId), entry.id())) {
            grant.addPayment(entry);
          }
        });
  }

  private void applyChange(Map<UUID, OpenGrant> grants, SignedRequest signed, long timeMillis) {
    Request request = signed.request();
    if (request.action() instanceof Action.CreateGrant(GrantTerms terms, _)) {
      grants.put(request.id(), new OpenGrant(terms, timeMillis));
      checkHeldAmount(request.wallet(), timeMillis);
    } else if (request.action() instanceof Action.EndGrant(UUID grantId)) {
      OpenGrant grant = grants.remove(grantId);
      if (grant == null || (grant.terms.isHold() && !canSign(grant, signed))) {
        throw new InvariantViolation(
            "HoldsAreHonored", "request=%s has ended a hold, or no grant", signed);
      }
    }
  }

  private void checkHeldAmount(Address wallet, long timeMillis) {
    long heldAmount =
        getOpenGrants(wallet, timeMillis).values().stream()
            .filter(grant -> grant.terms.isHold())
            .mapToLong(grant -> grant.getRemainingAmount(timeMillis))
            .sum();
    // A wallet without an entry has its opening balance, which the next entry checks.
    long balance = balances.getOrDefault(wallet, heldAmount);
    if (balance < heldAmount && !repairedWallets.contains(wallet)) {
      throw new InvariantViolation(
          "HoldsAreHonored",
          "wallet=%s has balance=%d below heldAmount=%d",
          wallet,
          balance,
          heldAmount);
    }
  }

  private void checkRejection(
      Map<UUID, OpenGrant> grants, SignedRequest signed, Reason reason, Commit commit) {
    long timeMillis = commit.update.header().timeMillis();
    boolean isRepaired = repairedWallets.contains(signed.request().wallet());
    OpenGrant grant = findGrant(grants, signed);
    if (grant != null
        && canPay(grant, signed)
        && grant.debitCount < GUARANTEED_PAYMENT_COUNT
        && signed.request().action() instanceof Action.Transfer transfer
        && grant.allowsTransfer(transfer, timeMillis)
        && ((grant.terms.isHold() && !isRepaired) || reason != Reason.INSUFFICIENT_FUNDS)
        && (grant.terms.payee() != null || !commit.isRepairing || reason != Reason.LEDGER_FULL)
        && reason != Reason.UNKNOWN_RECIPIENT) {
      throw new InvariantViolation(
          "HoldsAreHonored", "request=%s is within its terms, but has reason=%s", signed, reason);
    }
  }

  private void checkScope(Map<UUID, OpenGrant> grants, SignedRequest signed, UUID id) {
    grants.forEach(
        (grantId, grant) -> {
          long scope =
              GrantIds.computeScope(signed.request().wallet().key(), grant.terms.key(), grantId);
          if (id.getMostSignificantBits() == scope && !canSign(grant, signed)) {
            throw new InvariantViolation(
                "GrantsKeepTheirTerms", "request=%s has used an id of grant=%s", signed, grantId);
          }
        });
  }

  private @Nullable OpenGrant findGrant(Map<UUID, OpenGrant> grants, SignedRequest signed) {
    GrantUse use = signed.request().grant();
    OpenGrant grant = use == null ? null : grants.get(use.grantId());
    return grant != null
            && use != null
            && grant.terms.key().equals(use.getGrantKey(signed.getSigner()))
            && canSign(grant, signed)
        ? grant
        : null;
  }

  /** Returns the successions that have replaced the grant's key; only its payee's if that has. */
  private List<Result.KeySuccession> listSuccessions(OpenGrant grant, SignedRequest signed) {
    List<Result.KeySuccession> all =
        successions.getOrDefault(signed.request().wallet().ledger(), Map.of()).values().stream()
            .filter(succession -> succession.replacedKeys().contains(grant.terms.key()))
            .toList();
    List<Result.KeySuccession> ofPayee =
        all.stream().filter(succession -> succession.wallet().equals(grant.terms.payee())).toList();
    return ofPayee.isEmpty() ? all : ofPayee;
  }

  private boolean canSign(OpenGrant grant, SignedRequest signed) {
    List<PublicKey> successors =
        listSuccessions(grant, signed).stream().map(Result.KeySuccession::signingKey).toList();
    return (successors.isEmpty() ? List.of(grant.terms.key()) : successors)
        .contains(signed.getSigner());
  }

  private boolean canPay(OpenGrant grant, SignedRequest signed) {
    return listSuccessions(grant, signed).size() <= (grant.terms.payee() == null ? 0 : 1);
  }
}
