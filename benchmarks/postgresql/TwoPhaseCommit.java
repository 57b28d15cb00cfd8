import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * The traffic of workloads/efficiency.json as closed-loop SQL clients. An account is on instance
 * {@code id % 2}. The design favors PostgreSQL: no replicas, no signatures, no coordinator log, one
 * round trip per instance and phase, and the busier account is locked last and released first.
 *
 * <p>Arguments: DIRECTORY PORT PORT SECONDS CLIENT_COUNT...
 */
final class TwoPhaseCommit {
  private static final int ACCOUNT_COUNT = 100_000;
  private static final long INITIAL_BALANCE = 1_000_000_000;
  private static final double ZIPF_EXPONENT = 0.99;
  private static final double CROSS_INSTANCE_FRACTION = 0.9;
  private static final int WARMUP_S = 3;
  private static final String POSTING =
      "UPDATE accounts SET balance = balance + ? WHERE id = ?; INSERT INTO history VALUES (?, ?);";

  private final Path directory;
  private final List<String> ports;
  private final double[] cumulativeWeights = new double[ACCOUNT_COUNT];
  private final int[] senders = createPermutation(1);
  private final int[] receivers = createPermutation(2);

  /** One total lock order for all clients, which excludes deadlocks across instances. */
  private final int[] lockRanks = new int[ACCOUNT_COUNT];

  private long transferCount;

  private TwoPhaseCommit(Path directory, List<String> ports) {
    this.directory = directory;
    this.ports = ports;
    double totalWeight = 0;
    for (int rank = 0; rank < ACCOUNT_COUNT; rank++) {
      totalWeight += Math.pow(rank + 1, -ZIPF_EXPONENT);
      cumulativeWeights[rank] = totalWeight;
    }
    // The lower of an account's two ranks is written last.
    for (int rank = ACCOUNT_COUNT - 1; rank >= 0; rank--) {
      lockRanks[receivers[rank]] = 2 * rank + 1;
      lockRanks[senders[rank]] = 2 * rank;
    }
  }

  public static void main(String[] arguments) throws Exception {
    TwoPhaseCommit benchmark =
        new TwoPhaseCommit(Path.of(arguments[0]), List.of(arguments[1], arguments[2]));
    benchmark.createTables();
    benchmark.runClients(Integer.parseInt(arguments[4]), WARMUP_S);
    System.out.println("clients  transfers/s  p50 ms  p99 ms  server CPU us/transfer");
    for (int index = 4; index < arguments.length; index++) {
      benchmark.measureRate(Integer.parseInt(arguments[index]), Integer.parseInt(arguments[3]));
    }
    benchmark.checkConservation();
  }

  private static int[] createPermutation(long seed) {
    List<Integer> accounts = new ArrayList<>(IntStream.range(0, ACCOUNT_COUNT).boxed().toList());
    Collections.shuffle(accounts, new Random(seed));
    return accounts.stream().mapToInt(account -> account).toArray();
  }

  private Connection openConnection(int instance) throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + ports.get(instance) + "/postgres?user=benchmark");
  }

  private void createTables() throws SQLException {
    for (int instance = 0; instance < 2; instance++) {
      try (Connection connection = openConnection(instance);
          Statement statement = connection.createStatement()) {
        statement.execute(
            """
            CREATE TABLE accounts (id int PRIMARY KEY, balance bigint CHECK (balance >= 0))
              WITH (fillfactor = 50);
            CREATE TABLE history (account int, amount bigint);
            INSERT INTO accounts SELECT generate_series(%d, %d, 2), %d;
            ANALYZE
            """
                .formatted(instance, ACCOUNT_COUNT - 1, INITIAL_BALANCE));
      }
    }
  }

  private void measureRate(int clientCount, int durationS) throws Exception {
    long startTicks = readServerTicks();
    long startNs = System.nanoTime();
    long[] latenciesNs = runClients(clientCount, durationS);
    double elapsedS = (System.nanoTime() - startNs) / 1e9;
    // The CPU time of a backend counts once the postmaster has reaped it.
    Thread.sleep(500);
    System.out.printf(
        "%7d %12.0f %7.1f %7.1f %23.0f%n",
        clientCount,
        latenciesNs.length / elapsedS,
        latenciesNs[latenciesNs.length / 2] / 1e6,
        latenciesNs[(int) (latenciesNs.length * 0.99)] / 1e6,
        (readServerTicks() - startTicks) * 1e4 / latenciesNs.length);
  }

  /** Returns the CPU time, in 10 ms ticks, of both postmasters and their live and reaped children. */
  private long readServerTicks() throws IOException {
    long ticks = 0;
    for (String port : ports) {
      Path pidFile = directory.resolve(port).resolve("postmaster.pid");
      ProcessHandle postmaster =
          ProcessHandle.of(Long.parseLong(Files.readAllLines(pidFile).getFirst())).orElseThrow();
      for (ProcessHandle process :
          Stream.concat(Stream.of(postmaster), postmaster.children()).toList()) {
        String stat = Files.readString(Path.of("/proc/" + process.pid() + "/stat"));
        String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ");
        // utime, stime, cutime and cstime.
        ticks += Arrays.stream(fields, 11, 15).mapToLong(Long::parseLong).sum();
      }
    }
    return ticks;
  }

  /** Returns the sorted latencies of all transfers. */
  private long[] runClients(int clientCount, int durationS) throws Exception {
    long deadlineNs = System.nanoTime() + durationS * 1_000_000_000L;
    List<Callable<LongStream>> clients = new ArrayList<>();
    for (int client = 0; client < clientCount; client++) {
      String transactionId = "'client-" + client + "'";
      Random random = new Random(transferCount + client);
      clients.add(() -> runClient(transactionId, random, deadlineNs));
    }
    LongStream.Builder latenciesNs = LongStream.builder();
    try (ExecutorService executor = Executors.newFixedThreadPool(clientCount)) {
      for (Future<LongStream> client : executor.invokeAll(clients)) {
        client.get().forEach(latenciesNs);
      }
    }
    long[] sortedNs = latenciesNs.build().sorted().toArray();
    transferCount += sortedNs.length;
    return sortedNs;
  }

  private LongStream runClient(String transactionId, Random random, long deadlineNs)
      throws SQLException {
    String localSql = "BEGIN;" + POSTING + POSTING + "COMMIT";
    String prepareSql = "BEGIN;" + POSTING + "PREPARE TRANSACTION " + transactionId;
    String commitSql = "COMMIT PREPARED " + transactionId;
    LongStream.Builder latenciesNs = LongStream.builder();
    try (Connection even = openConnection(0);
        Connection odd = openConnection(1)) {
      while (System.nanoTime() - deadlineNs < 0) {
        int sender = sampleAccount(senders, random);
        boolean isCrossInstance = random.nextDouble() < CROSS_INSTANCE_FRACTION;
        int receiver;
        do {
          receiver = sampleAccount(receivers, random);
        } while (receiver == sender || (receiver % 2 != sender % 2) != isCrossInstance);
        long amount = Math.max(1, Math.round(1500 * Math.exp(1.2 * random.nextGaussian())));
        boolean isSenderFirst = lockRanks[sender] > lockRanks[receiver];
        Posting first = isSenderFirst ? new Posting(sender, -amount) : new Posting(receiver, amount);
        Posting last = isSenderFirst ? new Posting(receiver, amount) : new Posting(sender, -amount);
        Connection firstConnection = first.account() % 2 == 0 ? even : odd;
        Connection lastConnection = last.account() % 2 == 0 ? even : odd;
        long startNs = System.nanoTime();
        if (isCrossInstance) {
          executeSql(firstConnection, prepareSql, first);
          executeSql(lastConnection, prepareSql, last);
          executeSql(lastConnection, commitSql);
          executeSql(firstConnection, commitSql);
        } else {
          executeSql(firstConnection, localSql, first, last);
        }
        latenciesNs.add(System.nanoTime() - startNs);
      }
    }
    return latenciesNs.build();
  }

  private record Posting(int account, long amount) {}

  private int sampleAccount(int[] permutation, Random random) {
    double weight = random.nextDouble() * cumulativeWeights[ACCOUNT_COUNT - 1];
    int index = Arrays.binarySearch(cumulativeWeights, weight);
    return permutation[index < 0 ? -index - 1 : index];
  }

  /** The driver caches a server-side prepared statement for each distinct sql. */
  private static void executeSql(Connection connection, String sql, Posting... postings)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      int index = 0;
      for (Posting posting : postings) {
        statement.setLong(++index, posting.amount());
        statement.setInt(++index, posting.account());
        statement.setInt(++index, posting.account());
        statement.setLong(++index, posting.amount());
      }
      statement.execute();
    }
  }

  private void checkConservation() throws SQLException {
    requireTotal("SELECT sum(balance) FROM accounts", ACCOUNT_COUNT * INITIAL_BALANCE);
    requireTotal("SELECT count(*) FROM history", 2 * transferCount);
    requireTotal("SELECT count(*) FROM pg_prepared_xacts", 0);
    requireTotal(
        """
        SELECT count(*) FROM accounts
          LEFT JOIN (SELECT account, sum(amount) AS net FROM history GROUP BY account) AS totals
          ON account = id WHERE balance <> %d + coalesce(net, 0)
        """
            .formatted(INITIAL_BALANCE),
        0);
    System.out.println(
        "PASS: money is conserved, and balances match the history of " + transferCount + " transfers");
  }

  private void requireTotal(String query, long expected) throws SQLException {
    long actual = 0;
    for (int instance = 0; instance < 2; instance++) {
      try (Connection connection = openConnection(instance);
          Statement statement = connection.createStatement();
          ResultSet rows = statement.executeQuery(query)) {
        rows.next();
        actual += rows.getLong(1);
      }
    }
    if (actual != expected) {
      throw new IllegalStateException(
          "query=" + query + " returned total=" + actual + ", expected " + expected);
    }
  }
}
