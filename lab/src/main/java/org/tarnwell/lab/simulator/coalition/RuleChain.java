package org.tarnwell.lab.simulator.coalition;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.tarnwell.lab.simulator.runtime.EventLoop;
import org.tarnwell.replication.message.PeerMessage;

/** Passes the coalition's messages and transactions through its {@link Rule}s, in order. */
final class RuleChain {
  private static final int FLOOD_COUNT = 200;

  /** Bounds the cost of a seed. */
  private static final int MAX_ADDED_VALUES = 10_000;

  private record Flow(int ruleIndex, int sender, int recipient, int ledger, Class<?> type) {}

  private final Coalition coalition;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final List<Rule> rules;
  private final Map<Flow, Long> nextSendMicros = new HashMap<>();
  private int addedCount;

  RuleChain(Coalition coalition, List<Rule> rules) {
    this.coalition = coalition;
    this.rules = rules;
    loop = coalition.getWorld().getLoop();
    random = coalition.getWorld().getRandom();
  }

  boolean ignoresMessage(int sender, PeerMessage message) {
    return rules.stream()
        .anyMatch(
            rule ->
                rule.effect() == Rule.Effect.IGNORE
                    && rule.matchesValue(message, sender, loop.getTimeMicros()));
  }

  /** value is a peer message, or a transaction whose recipient is the chain's endpoint. */
  void sendValue(int sender, int recipient, Object value) {
    applyRules(0, sender, recipient, value);
  }

  private void applyRules(int firstIndex, int sender, int recipient, Object value) {
    for (int index = firstIndex; index < rules.size(); index++) {
      if (rules.get(index).matchesValue(value, recipient, loop.getTimeMicros())) {
        applyRule(index, sender, recipient, value);
        return;
      }
    }
    coalition.transmitValue(sender, recipient, value);
  }

  private void applyRule(int index, int sender, int recipient, Object value) {
    Rule rule = rules.get(index);
    Runnable forward = () -> applyRules(index + 1, sender, recipient, value);
    Runnable sendMutation =
        () ->
            coalition.transmitValue(
                sender,
                recipient,
                coalition.createMutator(sender, random.nextLong()).mutateValue(value));
    switch (rule.effect()) {
      case DROP -> {}
      case DELAY -> loop.scheduleTask(rule.periodMicros(), forward);
      case SAMPLE, THROTTLE -> {
        Flow flow =
            new Flow(
                index,
                sender,
                recipient,
                value instanceof PeerMessage message ? message.ledger() : -1,
                value.getClass());
        long delayMicros =
            Math.max(0, nextSendMicros.getOrDefault(flow, 0L) - loop.getTimeMicros());
        if (delayMicros == 0 || rule.effect() == Rule.Effect.THROTTLE) {
          nextSendMicros.put(flow, loop.getTimeMicros() + delayMicros + rule.periodMicros());
          loop.scheduleTask(delayMicros, forward);
        }
      }
      case ALTER ->
          applyRules(
              index + 1,
              sender,
              recipient,
              coalition.createMutator(sender, rule.seed()).mutateValue(value));
      case MUTATE -> {
        addValues(
            random.nextInt(2),
            random.nextLong(2) * random.nextLong(rule.periodMicros()),
            sendMutation);
        forward.run();
      }
      case REPLAY -> {
        addValues(1, rule.periodMicros(), () -> coalition.transmitValue(sender, recipient, value));
        forward.run();
      }
      case FLOOD -> {
        addValues(
            random.nextInt(32) == 0 ? FLOOD_COUNT : 0,
            rule.periodMicros() / FLOOD_COUNT,
            sendMutation);
        forward.run();
      }
      case IGNORE, ECHO, GENERATE -> forward.run();
    }
  }

  private void addValues(int count, long spacingMicros, Runnable send) {
    for (int index = 1; index <= count && addedCount < MAX_ADDED_VALUES; index++, addedCount++) {
      loop.scheduleTask(index * spacingMicros, send);
    }
  }
}
