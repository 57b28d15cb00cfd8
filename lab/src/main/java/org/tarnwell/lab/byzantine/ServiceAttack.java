package org.tarnwell.lab.byzantine;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.tarnwell.protocol.api.Answer;
import org.tarnwell.protocol.api.Call;
import org.tarnwell.protocol.api.LedgerCall;
import org.tarnwell.protocol.api.ProblemCode;
import org.tarnwell.protocol.update.Result;
import org.tarnwell.protocol.wallet.Address;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;

/** An operator that signs only valid updates, but censors, withholds or serves old state. */
final class ServiceAttack implements Attack {
  private static final int CENSORED_WALLET_RATIO = 10;

  private final AttackContext context;
  private final Map<Address, Answer.WalletPage> firstPages = new HashMap<>();

  ServiceAttack(AttackContext context) {
    this.context = context;
  }

  @Override
  public @Nullable PeerMessage filterInbound(int peer, PeerMessage message) {
    if (!context.appliesAsOperator(Behavior.CENSOR, message.ledger())) {
      return message;
    }
    return switch (message) {
      case PeerMessage.Deliver _, PeerMessage.DirectPrevote _, PeerMessage.ChannelNotice _ -> null;
      case PeerMessage.Forward forward ->
          new PeerMessage.Forward(
              forward.ledger(),
              forward.requests().stream().filter(request -> !isCensored(request)).toList(),
              forward.nonces());
      default -> message;
    };
  }

  @Override
  public @Nullable PeerMessage filterOutbound(int peer, PeerMessage message) {
    int source =
        switch (message) {
          case PeerMessage.Deliver deliver -> deliver.delivery().getSource();
          case PeerMessage.ChannelNotice notice -> notice.source();
          default -> -1;
        };
    return source >= 0 && context.appliesAsOperator(Behavior.WITHHOLD_OUTBOUND, source)
        ? null
        : message;
  }

  @Override
  public boolean interceptCall(LedgerCall call, Consumer<Answer> reply) {
    if (call.call() instanceof Call.Submit submit
        && context.appliesAsOperator(Behavior.CENSOR, call.ledger())
        && isCensored(submit.request())) {
      context.host.scheduleTask(
          context.getBlockMicros(),
          () ->
              reply.accept(
                  Answer.Problem.createProblem(ProblemCode.TIMEOUT, "no committed result yet")));
      return true;
    }
    if (call.call() instanceof Call.Read read
        && context.appliesAsOperator(Behavior.SERVE_STALE, call.ledger())) {
      Address wallet = new Address(call.ledger(), read.wallet());
      context.node.onCall(
          call,
          answer ->
              reply.accept(
                  answer instanceof Answer.WalletPage page
                      ? truncateHistory(firstPages.computeIfAbsent(wallet, _ -> page))
                      : answer));
      return true;
    }
    return false;
  }

  private static Answer.WalletPage truncateHistory(Answer.WalletPage page) {
    List<Result.WalletEntry> entries =
        page.entries().subList(0, Math.max(0, page.entries().size() - 1));
    return new Answer.WalletPage(
        page.state(), page.statePath(), page.header(), page.noncePath(), entries, page.anchor());
  }

  private static boolean isCensored(SignedRequest request) {
    return Byte.toUnsignedInt(request.request().wallet().key().getArray()[0])
            % CENSORED_WALLET_RATIO
        == 0;
  }
}
