package org.tarnwell.client;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.LedgerRecord;
import org.tarnwell.protocol.chain.OperatorRecord;
import org.tarnwell.protocol.chain.SignedBlock;

/**
 * Advances a cached route while the chain is down, with the signed blocks that its participants
 * hold. So a client follows a handover that it had not heard of. Thread-safe.
 */
final class RouteRelay {
  private final ChainClient chain;
  private final Scheduler scheduler;
  private final NodeUrlPolicy urlPolicy;
  private final AtomicInteger queryCount = new AtomicInteger();

  /** A route, and the epochs of its ledger that closed since the earlier one. */
  record Update(ChainFact.Route route, List<EpochRecord> closedEpochs) {}

  RouteRelay(ChainClient chain, Scheduler scheduler, NodeUrlPolicy urlPolicy) {
    this.chain = chain;
    this.scheduler = scheduler;
    this.urlPolicy = urlPolicy;
  }

  /**
   * Asks the next participant for one page of blocks, and for further ones until deadlineNs. Fails
   * if it has none past route.
   */
  CompletableFuture<Update> advanceRoute(LedgerRoute route, long deadlineNs) {
    String nodeUrl =
        route
            .participants()
            .get(Math.floorMod(queryCount.incrementAndGet(), route.participants().size()))
            .url();
    return scheduler.runBlocking(
        () -> {
          List<SignedBlock> blocks =
              urlPolicy.findRefusal(nodeUrl) == null
                  ? fetchBlocks(nodeUrl, route.fact().chainHeight() + 1, deadlineNs)
                  : List.of();
          if (blocks.isEmpty()) {
            throw new ClientException(ProblemCode.UNAVAILABLE, nodeUrl + " has no newer block");
          }
          return applyBlocks(route.fact(), blocks.stream().map(SignedBlock::block).toList());
        });
  }

  private List<SignedBlock> fetchBlocks(String nodeUrl, long firstHeight, long deadlineNs)
      throws InterruptedException {
    List<SignedBlock> blocks = new ArrayList<>();
    List<SignedBlock> page =
        Scheduler.awaitResult(chain.getBlocks(nodeUrl, firstHeight, false)).blocks();
    while (blocks.addAll(page) && System.nanoTime() - deadlineNs < 0) {
      page =
          Scheduler.awaitResult(
              chain
                  .getBlocks(nodeUrl, firstHeight + blocks.size(), false)
                  .thenApply(BlockPage::blocks)
                  .orTimeout(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
                  .exceptionally(_ -> List.of()));
    }
    return blocks;
  }

  /** A block lists every record that it changed, which includes an operator that gains a seat. */
  private static Update applyBlocks(ChainFact.Route route, List<Block> blocks) {
    LedgerRecord ledger = route.ledger();
    Map<Integer, EpochRecord> epochs = new TreeMap<>();
    Map<Integer, OperatorRecord> operators = new HashMap<>();
    route.epochs().forEach(epoch -> epochs.put(epoch.epoch(), epoch));
    route.operators().forEach(operator -> operators.put(operator.id(), operator));
    int id = ledger.id();
    for (Block block : blocks) {
      ledger =
          block.ledgers().stream().filter(changed -> changed.id() == id).findFirst().orElse(ledger);
      block.epochs().stream()
          .filter(epoch -> epoch.ledger() == id)
          .forEach(epoch -> epochs.put(epoch.epoch(), epoch));
      block.operators().forEach(operator -> operators.put(operator.id(), operator));
    }
    List<EpochRecord> open = new ArrayList<>();
    List<EpochRecord> closed = new ArrayList<>();
    for (EpochRecord epoch : epochs.values()) {
      if (epoch.epoch() == ledger.currentEpoch()) {
        open.addFirst(epoch);
      } else {
        (epoch.state() == EpochRecord.State.REGISTERED ? open : closed).add(epoch);
      }
    }
    operators
        .keySet()
        .retainAll(open.stream().flatMap(epoch -> epoch.listParticipants().stream()).toList());
    return new Update(
        new ChainFact.Route(
            blocks.getLast().height(),
            ledger.toRouteRecord(blocks.getLast().height()),
            open,
            List.copyOf(operators.values())),
        closed);
  }
}
