package org.tarnwell.lab.byzantine;

import java.util.BitSet;
import java.util.List;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.ledger.Ledger;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.BlockPage;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.crypto.Signed;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.replication.Node;
import org.tarnwell.replication.host.ForwardingHost;
import org.tarnwell.replication.host.NodeEvents;
import org.tarnwell.replication.host.NodeHost;
import org.tarnwell.replication.host.NodeQueries;
import org.tarnwell.replication.host.NodeSettings;
import org.tarnwell.replication.host.NodeStatus;
import org.tarnwell.replication.host.Store;
import org.tarnwell.replication.message.PeerMessage;

/**
 * A production {@link Node} whose inputs and effects pass through attacks. While no behavior is
 * enabled it changes nothing. All methods must be called on the node's thread.
 */
public final class ByzantineNode implements NodeEvents {
  private final Node node;
  private final AttackContext context;
  private final List<Attack> attacks;
  private boolean started;

  /** exit ends the process, for the behaviors that crash. */
  public ByzantineNode(NodeSettings settings, Store store, NodeHost host, Runnable exit) {
    node = new Node(settings, store, new FilteringHost(host));
    context = new AttackContext(settings, host, node);
    attacks =
        List.of(
            new ForkAttack(context),
            new TheftAttack(context),
            new ServiceAttack(context),
            new FramingAttack(context),
            new VoteAttack(context),
            new AcknowledgementAttack(context),
            new ReportAttack(context),
            new TagAttack(context),
            new ClaimCrash(context, exit));
  }

  public void setBehavior(Behavior behavior, boolean enabled) {
    if (!enabled) {
      context.behaviors.remove(behavior);
    } else if (context.behaviors.add(behavior) && started) {
      attacks.forEach(Attack::advanceAttack);
    }
  }

  /** Returns a copy of the state at the node's head of ledger, or null if it has none. */
  public @Nullable Ledger copyLedger(int ledger) {
    return node.copyLedger(ledger);
  }

  public void setCollusion(Collusion collusion) {
    context.collusion = collusion;
  }

  @Override
  public void startNode(Iterable<Update> genesis) {
    node.startNode(genesis);
    started = true;
  }

  @Override
  public long getChainHeight() {
    return node.getChainHeight();
  }

  @Override
  public void onBlocks(BlockPage page) {
    node.onBlocks(page);
    if (!context.behaviors.isEmpty() && !page.blocks().isEmpty()) {
      attacks.forEach(Attack::advanceAttack);
    }
  }

  @Override
  public void onPeerMessage(int peer, PeerMessage message) {
    PeerMessage filtered =
        applyFilters(message, (attack, value) -> attack.filterInbound(peer, value));
    if (filtered != null) {
      node.onPeerMessage(peer, filtered);
    }
  }

  @Override
  public void onPeerReset(int peer) {
    node.onPeerReset(peer);
  }

  @Override
  public void onCall(Object client, LedgerCall call, Consumer<Answer> reply) {
    if (context.behaviors.isEmpty()
        || attacks.stream().noneMatch(attack -> attack.interceptCall(call, reply))) {
      node.onCall(client, call, reply);
    }
  }

  @Override
  public boolean resignLedger(int ledger) {
    return node.resignLedger(ledger);
  }

  @Override
  public void prepareStop(Runnable done) {
    node.prepareStop(done);
  }

  @Override
  public NodeStatus getStatus() {
    return node.getStatus();
  }

  @Override
  public NodeQueries getQueries() {
    return node.getQueries();
  }

  private <T> @Nullable T applyFilters(T value, BiFunction<Attack, T, @Nullable T> filter) {
    T filtered = value;
    if (started && !context.behaviors.isEmpty()) {
      for (int index = 0; index < attacks.size() && filtered != null; index++) {
        filtered = filter.apply(attacks.get(index), filtered);
      }
    }
    return filtered;
  }

  private final class FilteringHost extends ForwardingHost {

    FilteringHost(NodeHost host) {
      super(host);
    }

    @Override
    public void sendMessage(int peer, PeerMessage message) {
      PeerMessage filtered =
          applyFilters(message, (attack, value) -> attack.filterOutbound(peer, value));
      if (filtered != null) {
        host.sendMessage(peer, filtered);
      }
    }

    @Override
    public void submitTransaction(Transaction transaction) {
      Transaction filtered = applyFilters(transaction, Attack::filterTransaction);
      if (filtered != null) {
        host.submitTransaction(filtered);
      }
    }

    @Override
    public void verifySignatures(List<? extends Signed> checks, Consumer<BitSet> callback) {
      host.verifySignatures(
          checks,
          passed -> {
            if (!context.behaviors.isEmpty()) {
              attacks.forEach(attack -> attack.overrideChecks(checks, passed));
            }
            callback.accept(passed);
          });
    }
  }
}
