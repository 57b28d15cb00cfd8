package org.tarnwell.lab.simulator.invariant;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.lab.simulator.fault.FaultModel;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.lab.simulator.runtime.InvariantViolation;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.Action;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.EntryType;
import org.tarnwell.protocol.wallet.Request;

/**
 * P2's deadline. From its submission, a transfer ends with a credit, a refund, a rejection or its
 * expiry within 3 block intervals in which both ledgers have a live operator. A transfer that no
 * simulated wallet repeats is timed from its debit.
 *
 * <p>A late transfer is a violation, unless the conditions of an open bug held within the last 3
 * intervals. Then the verdict names that bug.
 */
public final class TransferDeadline implements CommittedUpdateListener {
  private static final int DEADLINE_BLOCKS = 3;
  private static final long DEADLINE_MICROS = DEADLINE_BLOCKS * EventLoop.BLOCK_MICROS;
  private static final long SAMPLE_MICROS = EventLoop.BLOCK_MICROS / 10;

  private record TransferKey(Address payer, UUID id) {}

  private static final class OpenTransfer {
    private final TransferRoute route;

    /** The request that contains the transfer, until the debit. */
    private @Nullable Request request;

    private long startMicros;
    private long startHeight;
    private @Nullable String openBug;
    private long openBugMicros;

    OpenTransfer(TransferRoute route, @Nullable Request request) {
      this.route = route;
      this.request = request;
    }
  }

  private final World world;
  private final FaultModel model;
  private final TransferConditions conditions;
  private final Map<TransferKey, OpenTransfer> openTransfers = new LinkedHashMap<>();
  private final Set<TransferKey> voidDebits = new HashSet<>();
  private boolean isSampleScheduled;
  private boolean defersViolation;
  private @Nullable InvariantViolation violation;

  TransferDeadline(World world, FaultModel model, TransferConditions conditions) {
    this.model = model;
    this.world = world;
    this.conditions = conditions;
  }

  /** Leaves a violation to {@link #checkDeferredViolation}, so that the safety checks continue. */
  public void deferViolation() {
    defersViolation = true;
  }

  public void checkDeferredViolation() {
    if (violation != null) {
      throw violation;
    }
  }

  /** Starts the deadline of each transfer in request, which must have no result yet. */
  void recordSubmission(Request request) {
    List<Request> rows =
        request.action() instanceof Action.MultiTransfer
            ? request.listRowRequests()
            : List.of(request);
    for (Request row : rows) {
      if (row.action() instanceof Action.Transfer transfer) {
        addTransfer(new TransferKey(row.wallet(), row.id()), transfer.recipient(), request);
      }
    }
  }

  /** Call it when the wallets stop repeating their requests. */
  public void removeUndebitedTransfers() {
    openTransfers.values().removeIf(transfer -> transfer.request != null);
  }

  private OpenTransfer addTransfer(TransferKey key, Address recipient, @Nullable Request request) {
    scheduleSample();
    return openTransfers.computeIfAbsent(
        key,
        _ -> {
          OpenTransfer transfer =
              new OpenTransfer(
                  new TransferRoute(key.payer().ledger(), recipient.ledger()), request);
          restartDeadline(transfer);
          return transfer;
        });
  }

  private void restartDeadline(OpenTransfer transfer) {
    transfer.startMicros = world.getLoop().getTimeMicros();
    transfer.startHeight = world.getChain().getHeight();
  }

  @Override
  public void onCommitted(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    conditions.recordCommit(update.header());
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry && entry.counterparty() != null) {
        Address counterparty = Objects.requireNonNull(entry.counterparty());
        TransferKey key = new TransferKey(new Address(ledger, entry.wallet()), entry.id());
        if (entry.type() == EntryType.DEBIT && voidDebits.contains(key)) {
          openTransfers.remove(key);
        } else if (entry.type() == EntryType.DEBIT) {
          addTransfer(key, counterparty, null).request = null;
        } else if (entry.type() == EntryType.CREDIT) {
          openTransfers.remove(new TransferKey(counterparty, entry.id()));
        } else if (entry.type() == EntryType.REFUND) {
          openTransfers.remove(key);
        }
      }
      Request decided = result.findRequest();
      if (decided != null) {
        openTransfers.remove(new TransferKey(decided.wallet(), decided.id()));
      }
    }
  }

  /** The brief promises no deadline after a lost commit. {@link Atomicity} bounds its repair. */
  @Override
  public void onVoided(Update update, List<Result> results) {
    int ledger = update.header().ledger();
    openTransfers.values().removeIf(transfer -> transfer.route.includes(ledger));
    for (Result result : results) {
      if (result instanceof Result.WalletEntry entry && entry.type() == EntryType.DEBIT) {
        voidDebits.add(new TransferKey(new Address(ledger, entry.wallet()), entry.id()));
      }
    }
  }

  private void scheduleSample() {
    if (!isSampleScheduled) {
      isSampleScheduled = true;
      world.getLoop().scheduleTask(SAMPLE_MICROS, this::checkTransfers);
    }
  }

  private void checkTransfers() {
    isSampleScheduled = false;
    openTransfers
        .values()
        .removeIf(transfer -> conditions.hasEnded(transfer.route, transfer.request));
    conditions.beginSample();
    openTransfers.forEach(this::checkTransfer);
    if (!openTransfers.isEmpty()) {
      scheduleSample();
    }
  }

  private void checkTransfer(TransferKey key, OpenTransfer transfer) {
    long nowMicros = world.getLoop().getTimeMicros();
    if (!conditions.isPromised(transfer.route, transfer.request)) {
      restartDeadline(transfer);
      return;
    }
    String openBug = conditions.findOpenBug(transfer.route, transfer.request);
    if (openBug != null) {
      transfer.openBug = openBug;
      transfer.openBugMicros = nowMicros;
    }
    if (nowMicros - transfer.startMicros <= DEADLINE_MICROS
        || world.getChain().getHeight() - transfer.startHeight < DEADLINE_BLOCKS) {
      return;
    }
    if (transfer.openBug != null && nowMicros - transfer.openBugMicros <= DEADLINE_MICROS) {
      model.recordOpenBug(transfer.openBug);
    } else if (violation == null) {
      violation =
          new InvariantViolation(
              "Atomicity",
              "transfer id=%s on %s is open after %d blocks with live operators; debited=%b timeMicros=%d",
              key.id(),
              transfer.route,
              DEADLINE_BLOCKS,
              transfer.request == null,
              nowMicros);
      if (!defersViolation) {
        throw violation;
      }
    }
  }
}
