package org.tarnwell.lab.simulator.coalition;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.tarnwell.lab.byzantine.Records;
import org.tarnwell.lab.simulator.runtime.World;
import org.tarnwell.protocol.chain.EpochRecord;
import org.tarnwell.protocol.chain.Transaction;
import org.tarnwell.protocol.encoding.Shape;
import org.tarnwell.protocol.update.QuorumProof;
import org.tarnwell.protocol.update.SignedAttestation;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.wallet.SignedRequest;
import org.tarnwell.replication.message.PeerMessage;
import org.tarnwell.replication.message.ViewCertificate;

/** Creates the messages and transactions that no production code of the coalition would send. */
final class ValueGenerator {
  /** Bounds the cost of a seed. */
  private static final int MAX_GENERATED_VALUES = 3000;

  private final Coalition coalition;
  private final World world;
  private final SplittableRandom random;
  private final List<Rule> rules;
  private final Set<Object> echoedStatements = new HashSet<>();
  private final Map<Integer, Long> replayedHeights = new HashMap<>();
  private int generatedCount;

  ValueGenerator(Coalition coalition, List<Rule> rules) {
    this.coalition = coalition;
    this.rules = rules;
    world = coalition.getWorld();
    random = world.getRandom();
  }

  void startGenerating() {
    for (Rule rule : rules) {
      if (rule.effect() == Rule.Effect.GENERATE && !rule.types().isEmpty()) {
        coalition.repeatTask(
            rule.periodMicros(),
            () -> {
              if (rule.isActive(world.getLoop().getTimeMicros())) {
                generateValue(rule);
              }
              return generatedCount < MAX_GENERATED_VALUES;
            });
      }
    }
  }

  /** Wraps the oldest unused certificate of ledger in each transaction that takes only that. */
  void replayCertificate(int ledger, NavigableMap<Long, QuorumProof.Certificate> certificates) {
    long anchoredHeight = world.getChain().getLedger(ledger).vault().anchoredHeight();
    Map.Entry<Long, QuorumProof.Certificate> oldest =
        certificates.higherEntry(
            Math.max(anchoredHeight, replayedHeights.getOrDefault(ledger, 0L)));
    if (oldest != null) {
      replayedHeights.put(ledger, oldest.getKey());
      submitWrapped(Shape.getShape(QuorumProof.Certificate.class), oldest.getValue(), 0);
    }
  }

  /**
   * Has every node suspect the leader and ask for a later view that the coalition would lead. That
   * succeeds if one of them is the operator or the leader, or an honest member suspects too.
   */
  void seekLead(int ledger) {
    EpochRecord epoch = coalition.getEpoch(ledger);
    List<Integer> participants = epoch.listParticipants();
    int current = coalition.getView(ledger);
    List<Integer> views =
        IntStream.range(current + 1, current + participants.size())
            .filter(
                view ->
                    coalition.containsNode(ViewCertificate.getLeader(participants, view))
                        || random.nextInt(8) == 0)
            .boxed()
            .toList();
    if (views.isEmpty()) {
      return;
    }
    int view = world.drawElement(views);
    Audience audience = Audience.drawAudience(random);
    for (int node : participants.stream().filter(coalition::containsNode).toList()) {
      PeerMessage suspect =
          new PeerMessage.Suspect(
              ledger,
              epoch.epoch(),
              coalition.getForger().signSuspicion(node, ledger, epoch.epoch(), view));
      for (int recipient : participants.stream().filter(audience::containsNode).toList()) {
        coalition.transmitValue(node, recipient, suspect);
        coalition.transmitValue(
            node, recipient, new PeerMessage.RequestView(ledger, epoch.epoch(), view));
      }
    }
  }

  /** A minority and one honest signer are a majority, so the coalition seconds every statement. */
  void echoStatements(int sender, PeerMessage message) {
    if (message instanceof PeerMessage.Attest
        || message instanceof PeerMessage.Status
        || message instanceof PeerMessage.Forward) {
      return;
    }
    for (Rule rule : rules) {
      if (rule.effect() == Rule.Effect.ECHO && rule.isActive(world.getLoop().getTimeMicros())) {
        echoStatements(rule, sender, message);
      }
    }
  }

  private void echoStatements(Rule rule, int sender, PeerMessage message) {
    List<Object> statements = new ArrayList<>();
    Predicate<Object> isEchoed =
        record ->
            Forger.isStatement(record)
                && !(record instanceof SignedAttestation
                    || record instanceof Update
                    || record instanceof SignedRequest);
    Records.replaceRecords(
        message,
        isEchoed,
        statement -> {
          statements.add(statement);
          return statement;
        });
    if (statements.isEmpty()
        || !echoedStatements.add(statements.getFirst())
        || generatedCount++ > MAX_GENERATED_VALUES) {
      return;
    }
    Object honest = statements.getFirst();
    List<Object> bundle = new ArrayList<>(List.of(honest));
    for (int member : coalition.listAccomplices(coalition.getEpoch(message.ledger()))) {
      Object content =
          rule.seed() % 2 == 0
              ? honest
              : coalition.createMutator(member, rule.seed()).mutateValue(honest);
      Object echo = coalition.getForger().renewSignature(member, content);
      echoedStatements.add(echo);
      bundle.add(echo);
      sendToAudience(
          rule,
          member,
          message.ledger(),
          Records.replaceRecords(message, honest::equals, _ -> echo));
    }
    world.logEvent("coalition", "echo sender=" + sender + " type=" + honest.getClass().getName());
    submitWrapped(
        new Shape.ListShape(Records.getShape(honest)),
        bundle,
        random.nextBoolean() ? 0 : rule.periodMicros());
  }

  private void submitWrapped(Shape shape, Object value, long delayMicros) {
    for (Shape.RecordShape variant : Records.listVariants(Transaction.class)) {
      if (variant.getFields().size() == 1 && variant.getFields().getFirst().shape().equals(shape)) {
        Object transaction = variant.createInstance(new Object[] {value});
        world
            .getLoop()
            .scheduleTask(
                delayMicros,
                () ->
                    coalition.transmitValue(
                        coalition.drawNode(), world.getNetwork().getChainEndpoint(), transaction));
      }
    }
  }

  private void generateValue(Rule rule) {
    generatedCount++;
    int sender = coalition.drawNode();
    EpochRecord epoch = coalition.getEpoch(coalition.drawTarget());
    Object value;
    try {
      value =
          coalition
              .createMutator(sender, random.nextLong(), record -> adaptRecord(record, epoch))
              .createValue(world.drawElement(rule.types()));
    } catch (IllegalArgumentException refusedByDecoder) {
      return;
    }
    if (value instanceof PeerMessage message) {
      sendToAudience(rule, sender, epoch.ledger(), message);
    } else {
      coalition.transmitValue(sender, world.getNetwork().getChainEndpoint(), value);
    }
  }

  /** Most created records concern the current epoch, so that they pass the first checks. */
  private Object adaptRecord(Object record, EpochRecord epoch) {
    Object adapted = setComponent(record, "ledger", epoch.ledger());
    adapted = setComponent(adapted, "epoch", epoch.epoch());
    int view = coalition.getView(epoch.ledger()) + random.nextInt(epoch.members().size() + 2);
    adapted = setComponent(setComponent(adapted, "view", view), "targetView", view);
    adapted = setComponent(adapted, "accused", world.drawElement(epoch.listParticipants()));
    return setComponent(adapted, "expiry", world.getChain().getHeight() + 2);
  }

  private Object setComponent(Object record, String name, Object value) {
    int index = Records.findIndex(record, name);
    return index >= 0
            && value.getClass().isInstance(Records.readFields(record)[index])
            && random.nextInt(8) != 0
        ? Records.withField(record, index, value)
        : record;
  }

  private void sendToAudience(Rule rule, int sender, int ledger, PeerMessage message) {
    world.getChain().listParticipants(ledger).stream()
        .filter(rule.audience()::containsNode)
        .forEach(recipient -> coalition.transmitValue(sender, recipient, message));
  }
}
