package org.tarnwell.lab.workload;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.tarnwell.lab.workload.Workload.Flow;
import org.tarnwell.lab.workload.Workload.Mix;
import org.tarnwell.lab.workload.Workload.NetworkSpec;
import org.tarnwell.lab.workload.Workload.Phase;
import org.tarnwell.protocol.chain.CapacityPolicy;
import org.tarnwell.protocol.chain.Load;
import tools.jackson.core.JacksonException;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Reads workload files strictly: an unknown key or an out-of-range value is an error. */
public final class WorkloadParser {
  static final int MAX_RATE = 10_000_000;
  private static final int MAX_OPERATORS = 2000;
  private static final int MAX_WALLETS = 50_000_000;
  private static final double MAX_ZIPF = 4;
  private static final double MAX_SECONDS = 7 * 86_400;

  /** Leaves room for liquidity and stake below the 64-bit limit. */
  private static final long MAX_TOTAL_BALANCE = 1L << 56;

  private static final Mix DEFAULT_MIX = new Mix(0.9, 0.6, 1.0, 1500, 1.2, 0, 0, 0, 0, null, null);
  private static final JsonMapper MAPPER =
      JsonMapper.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  private WorkloadParser() {}

  public static Workload readFile(Path file) throws IOException {
    return parseText(Files.readString(file));
  }

  public static Workload parseText(String text) {
    Section root;
    try {
      root = new Section("", MAPPER.readTree(text));
    } catch (JacksonException exception) {
      throw new WorkloadException("workload", "invalid JSON: " + exception.getMessage());
    }
    String name = root.getText("name", "");
    root.getText("description", "");
    long seed = root.getLong("seed", Long.MIN_VALUE, Long.MAX_VALUE, 1);
    NetworkSpec network = parseNetwork(root.getSection("network"));
    Section traffic = root.getSection("traffic");
    int offlineWallets = (int) traffic.getLong("offline_wallets", 0, network.wallets() - 1, 0);
    List<Phase> phases = parsePhases(traffic, network.operators());
    traffic.rejectUnknownKeys();
    List<Fault> faults = new ArrayList<>();
    if (root.hasKey("faults")) {
      for (Section fault : root.listSections("faults")) {
        faults.addAll(parseFault(fault, network.operators()));
      }
    }
    faults.sort(Comparator.comparingDouble(Fault::atS));
    Machines machines =
        root.hasKey("capacity")
            ? parseMachines(root.getSection("capacity"), network.operators())
            : null;
    root.rejectUnknownKeys();
    return new Workload(name, seed, network, offlineWallets, phases, List.copyOf(faults), machines);
  }

  private static Machines parseMachines(Section section, int operators) {
    Section counts = section.getSection("machines");
    NavigableMap<Integer, Integer> countsByCores = new TreeMap<>();
    for (String key : counts.listKeys()) {
      countsByCores.put(
          Section.parseInteger(counts.getPath(key), key, 1, Machines.MAX_CORES),
          (int) counts.getLong(key, 1, operators));
    }
    long maxValue = Load.MAX_VALUE / Machines.MAX_CORES;
    Load defaults = Machines.DEFAULT_CORE_CAPACITY;
    Machines machines =
        new Machines(
            countsByCores,
            new Load(
                section.getLong("entry_rate_per_core", 1, maxValue, defaults.entryRate()),
                section.getLong("entry_count_per_core", 1, maxValue, defaults.entryCount())),
            section.getNumber("reserved_cores", 0, 0.99, Machines.DEFAULT_RESERVED_CORES),
            (int)
                section.getLong(
                    "min_pool_size", 2, MAX_OPERATORS, CapacityPolicy.DEFAULT_MIN_POOL_SIZE));
    machines.checkCounts(section.getPath("machines"), operators);
    section.rejectUnknownKeys();
    return machines;
  }

  private static NetworkSpec parseNetwork(Section section) {
    int operators = (int) section.getLong("operators", 4, MAX_OPERATORS);
    int wallets = (int) section.getLong("wallets", operators, MAX_WALLETS);
    SortedMap<Integer, Integer> seatCounts = new TreeMap<>();
    if (section.hasKey("seat_counts")) {
      Section counts = section.getSection("seat_counts");
      for (String key : counts.listKeys()) {
        seatCounts.put(
            Section.parseInteger(counts.getPath(key), key, 0, operators - 1),
            (int) counts.getLong(key, 0, operators - 1));
      }
    }
    NetworkSpec network =
        new NetworkSpec(
            operators,
            wallets,
            parseQuorumSizes(section, operators),
            section.getNumber("ledger_size_zipf", 0, MAX_ZIPF, 0.8),
            seatCounts,
            section.getLong("initial_balance", 0, MAX_TOTAL_BALANCE / wallets, 1_000_000),
            section.getNumber("liquidity_percent", 0, 2000, 25),
            section.getLong("fee", 0, 1L << 40, 1),
            section.getNumber("round_trip_ms", 0, 10_000, 0),
            (int) section.getLong("block_interval_ms", 100, 600_000, 10_000),
            (int) section.getLong("block_capacity", 1, 10_000, 50),
            (int) section.getLong("silence_blocks", 1, 100_000, 30));
    section.rejectUnknownKeys();
    return network;
  }

  private static SortedMap<Integer, Double> parseQuorumSizes(Section network, int operators) {
    SortedMap<Integer, Double> fractions = new TreeMap<>(Map.of(5, 1.0));
    if (network.hasKey("quorum_sizes")) {
      Section sizes = network.getSection("quorum_sizes");
      for (int size : List.of(3, 5, 7)) {
        fractions.put(size, sizes.getNumber(Integer.toString(size), 0, 1, 0));
      }
      sizes.rejectUnknownKeys();
      fractions.values().removeIf(fraction -> fraction == 0);
    }
    double sum = fractions.values().stream().mapToDouble(Double::doubleValue).sum();
    if (Math.abs(sum - 1) > 0.011) {
      throw new WorkloadException(
          network.getPath("quorum_sizes"), "fractions sum to " + sum + ", expected 1");
    }
    if (fractions.lastKey() >= operators) {
      throw new WorkloadException(
          network.getPath("quorum_sizes"),
          "a quorum of " + fractions.lastKey() + " needs more than operators=" + operators);
    }
    return fractions;
  }

  private static List<Phase> parsePhases(Section traffic, int ledgerCount) {
    Mix sharedMix = parseMix(traffic, DEFAULT_MIX, ledgerCount);
    List<Phase> phases = new ArrayList<>();
    for (Section section : traffic.listSections("phases")) {
      phases.add(
          new Phase(
              phases.isEmpty() ? 0 : phases.getLast().getEndS(),
              section.getNumber("duration_s", 0.001, MAX_SECONDS),
              section.getNumber("rate", 0, MAX_RATE),
              section.isTrue("warmup"),
              parseMix(section, sharedMix, ledgerCount)));
      section.rejectUnknownKeys();
    }
    if (phases.isEmpty()) {
      throw new WorkloadException(traffic.getPath("phases"), "expected at least one phase");
    }
    return List.copyOf(phases);
  }

  private static Mix parseMix(Section section, Mix defaults, int ledgerCount) {
    double median = defaults.amountMedian();
    double sigma = defaults.amountSigma();
    if (section.hasKey("amount")) {
      Section amount = section.getSection("amount");
      median = amount.getNumber("median", 1, (double) MAX_TOTAL_BALANCE, median);
      sigma = amount.getNumber("sigma", 0, 10, sigma);
      amount.rejectUnknownKeys();
    }
    Mix mix =
        new Mix(
            section.getNumber("cross_ledger_fraction", 0, 1, defaults.crossLedgerFraction()),
            section.getNumber("sender_zipf", 0, MAX_ZIPF, defaults.senderZipf()),
            section.getNumber("receiver_zipf", 0, MAX_ZIPF, defaults.receiverZipf()),
            median,
            sigma,
            section.getNumber("reads_per_transfer", 0, 1000, defaults.readsPerTransfer()),
            section.getNumber("duplicate_fraction", 0, 1, defaults.duplicateFraction()),
            section.getNumber("overdraft_fraction", 0, 1, defaults.overdraftFraction()),
            section.getNumber("double_spend_fraction", 0, 1, defaults.doubleSpendFraction()),
            section.hasKey("outflow")
                ? parseFlow(section.getSection("outflow"), ledgerCount)
                : defaults.outflow(),
            section.hasKey("inflow")
                ? parseFlow(section.getSection("inflow"), ledgerCount)
                : defaults.inflow());
    if (mix.overdraftFraction() + mix.doubleSpendFraction() > 1) {
      throw new WorkloadException(
          section.getPath("double_spend_fraction"),
          "its sum with overdraft_fraction=" + mix.overdraftFraction() + " exceeds 1");
    }
    return mix;
  }

  private static Flow parseFlow(Section section, int ledgerCount) {
    Flow flow =
        new Flow(
            (int) section.getLong("ledger", 0, ledgerCount - 1),
            section.getNumber("fraction", 0, 1));
    section.rejectUnknownKeys();
    return flow;
  }

  private static List<Fault> parseFault(Section section, int operators) {
    String actionKey = section.getText("action");
    FaultAction action =
        Arrays.stream(FaultAction.values())
            .filter(candidate -> candidate.getKey().equals(actionKey))
            .findFirst()
            .orElseThrow(
                () ->
                    new WorkloadException(
                        section.getPath("action"), "unknown action \"" + actionKey + "\""));
    String when =
        action == FaultAction.CRASH_AFTER_WIN
            ? section.getText("when", "before_claim")
            : "before_claim";
    if (!when.equals("before_claim") && !when.equals("after_claim")) {
      throw new WorkloadException(
          section.getPath("when"), "\"" + when + "\" is not before_claim or after_claim");
    }
    Fault fault =
        new Fault(
            section.getNumber("at_s", 0, MAX_SECONDS),
            section.getNumber("duration_s", 0, MAX_SECONDS, Double.POSITIVE_INFINITY),
            action,
            action == FaultAction.SPAM_CHAIN ? List.of() : parseTargets(section, action, operators),
            action == FaultAction.DELAY ? section.getNumber("delay_ms", 0, 600_000) : 0,
            action == FaultAction.ROLLBACK_DISK ? section.getNumber("age_s", 0, MAX_SECONDS) : 0,
            action == FaultAction.SPAM_CHAIN ? section.getNumber("rate", 0, 10_000) : 0,
            action == FaultAction.THROTTLE_CPU ? (int) section.getLong("cpu_percent", 1, 100) : 0,
            when.equals("after_claim"));
    List<Fault> faults =
        action == FaultAction.ROLLING_RESTART
            ? expandRollingRestart(section, fault, operators)
            : List.of(fault);
    section.rejectUnknownKeys();
    return faults;
  }

  /** Returns a STOP of each target in turn. duration_s is the downtime of each, by default 0. */
  private static List<Fault> expandRollingRestart(Section section, Fault fault, int operators) {
    double intervalS = section.getNumber("interval_s", 0.001, MAX_SECONDS);
    List<Selector> targets = new ArrayList<>();
    for (Selector selector : fault.targets()) {
      switch (selector) {
        case Selector.AllOperators _ ->
            IntStream.range(0, operators).mapToObj(Selector.Operator::new).forEach(targets::add);
        case Selector.Operator _, Selector.OperatorOf _ -> targets.add(selector);
        default ->
            throw new WorkloadException(
                section.getPath("target"),
                "rolling_restart takes only all, operator:I and operator_of:L");
      }
    }
    double downtimeS = Double.isInfinite(fault.durationS()) ? 0 : fault.durationS();
    return IntStream.range(0, targets.size())
        .mapToObj(
            index ->
                new Fault(
                    fault.atS() + index * intervalS,
                    downtimeS,
                    FaultAction.STOP,
                    List.of(targets.get(index)),
                    0,
                    0,
                    0,
                    0,
                    false))
        .toList();
  }

  private static List<Selector> parseTargets(Section section, FaultAction action, int operators) {
    String key = section.getPath("target");
    JsonNode target = section.getNode("target");
    List<Selector> selectors = new ArrayList<>();
    for (JsonNode element : target.isArray() ? target.values() : List.of(target)) {
      if (!element.isString()) {
        throw new WorkloadException(key, element + " is not a selector string");
      }
      Selector selector = Selector.parseSelector(key, element.stringValue(), operators);
      if (selector instanceof Selector.ChainProcess && !action.isApplicableToChain()) {
        throw new WorkloadException(
            key, "action " + action.getKey() + " does not apply to the chain");
      }
      selectors.add(selector);
    }
    if (selectors.isEmpty()) {
      throw new WorkloadException(key, "expected at least one selector");
    }
    return List.copyOf(selectors);
  }
}
