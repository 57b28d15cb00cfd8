package org.tarnwell.lab.record;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CancellationException;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.ClientOptions;
import org.tarnwell.client.NetworkClient;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.ChainFact;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.chain.NetworkDescriptor;
import org.tarnwell.protocol.chain.SignedBlock;

/** Keeps all verified blocks in memory, so that they are at hand even while the chain is down. */
public final class ChainObserver implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(2);

  private final NetworkClient client;
  private final List<Block> blocks = new ArrayList<>();
  private final Thread follower =
      Thread.ofPlatform().daemon().name("chain-observer").unstarted(this::followChain);

  private ChainObserver(NetworkDescriptor network) {
    client = new NetworkClient(network, ClientOptions.DEFAULTS);
  }

  /** Returns once the observer has every existing block. */
  public static ChainObserver startObserver(NetworkDescriptor network)
      throws IOException, InterruptedException {
    ChainObserver observer = new ChainObserver(network);
    if (observer.catchUp(START_TIMEOUT) == null) {
      observer.close();
      throw new IOException(
          "the chain at "
              + network.chainUrl()
              + " did not answer for "
              + START_TIMEOUT.toSeconds()
              + " s");
    }
    observer.follower.start();
    return observer;
  }

  public synchronized List<Block> listBlocks() {
    return List.copyOf(blocks);
  }

  public ChainState replayState() {
    return ChainState.replayBlocks(listBlocks());
  }

  /** Fetches the chain's summary and all blocks up to its height. Returns null after timeout. */
  public ChainFact.@Nullable Summary catchUp(Duration timeout) throws InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - deadlineNs < 0) {
      try {
        ChainFact.Summary summary = client.getChain().getSummary().get();
        while (getHeight() < summary.chainHeight()) {
          fetchBlocks();
        }
        return summary;
      } catch (ExecutionException unavailable) {
        Thread.sleep(RETRY_DELAY);
      }
    }
    return null;
  }

  private synchronized int getHeight() {
    return blocks.size();
  }

  private void fetchBlocks() throws ExecutionException, InterruptedException {
    BlockPage page = client.getChain().getBlocks(getHeight() + 1L, true).get();
    synchronized (this) {
      page.blocks().stream()
          .map(SignedBlock::block)
          .filter(block -> block.height() > blocks.size())
          .forEachOrdered(blocks::add);
    }
  }

  private void followChain() {
    try {
      while (true) {
        try {
          fetchBlocks();
        } catch (ExecutionException unavailable) {
          Thread.sleep(RETRY_DELAY);
        }
      }
    } catch (InterruptedException | CancellationException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    follower.interrupt();
    client.close();
  }
}
