import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.*;
import java.nio.file.*;
import java.security.*;
import java.util.*;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * A cost model of the main job, not a ledger: it sends the protocol's packets and performs its
 * signature checks, hashes, encryption and syncs on dummy data, and nothing else. See docs/performance.md.
 */
public final class CommitFloor {
  static final int PORT = 9400, MEMBER_COUNT = 5, ECHO_COUNT = MEMBER_COUNT / 2;
  static final byte HELLO = 0, REQUEST = 1, READ = 2, PROPOSAL = 3, PREVOTE = 4, DELIVERY = 5,
      ANSWER = 6, LOCK = 7, COSIGNATURE = 8, OPTIONS = 9, ECHO = 10;
  static final int ENTRY_BYTES = 250, PROOF_BYTES = 900, HASHES_PER_ENTRY = 30;

  public static void main(String[] arguments) throws Exception {
    List<String> hosts = Files.readAllLines(Path.of(arguments[1]));
    if (arguments[0].equals("node")) {
      new Node(hosts, Integer.parseInt(arguments[2]), Path.of(arguments[3])).run();
    } else {
      new Load(hosts, arguments).run();
    }
  }

  /** Real operations on fixed inputs. */
  static final class Crypto {
    final Provider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    final byte[] message = new byte[100], buffer = new byte[1 << 16], nonce = new byte[12];
    final Signature signer = Signature.getInstance("Ed25519", provider);
    final Signature verifier = Signature.getInstance("Ed25519", provider);
    final MessageDigest digest = MessageDigest.getInstance("SHA-256", provider);
    final Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding", provider);
    final SecretKeySpec key = new SecretKeySpec(new byte[16], "AES");
    final byte[] signature;
    long nonceCount;

    Crypto() throws GeneralSecurityException {
      KeyPair pair = KeyPairGenerator.getInstance("Ed25519", provider).generateKeyPair();
      signer.initSign(pair.getPrivate());
      verifier.initVerify(pair.getPublic());
      signature = sign();
    }

    byte[] sign() throws GeneralSecurityException {
      signer.update(message);
      return signer.sign();
    }

    void verify(int count) throws GeneralSecurityException {
      for (int i = 0; i < count; i++) {
        verifier.update(message);
        if (!verifier.verify(signature)) throw new SignatureException("valid signature rejected");
      }
    }

    void hash(int count) {
      for (int i = 0; i < count; i++) digest.digest(message);
    }

    void encrypt(int length) throws GeneralSecurityException {
      ByteBuffer.wrap(nonce).putLong(++nonceCount);
      cipher.init(Cipher.ENCRYPT_MODE, key, new GCMParameterSpec(128, nonce));
      cipher.doFinal(buffer, 0, Math.min(length, buffer.length - 16), buffer, 0);
    }
  }

  static final class Link {
    final SocketChannel channel;
    ByteBuffer input = ByteBuffer.allocate(1 << 13), output = ByteBuffer.allocate(1 << 12);

    Link(SocketChannel channel) {
      this.channel = channel;
    }
  }

  /** One thread, one selector, length-prefixed frames, one write per link and turn. */
  abstract static class Endpoint {
    final Selector selector = Selector.open();
    final Crypto crypto = new Crypto();
    final Set<Link> dirtyLinks = new LinkedHashSet<>();
    final Map<Integer, Link> links = new HashMap<>();
    final List<String> hosts;

    Endpoint(List<String> hosts) throws Exception {
      this.hosts = hosts;
    }

    abstract void handleFrame(Link link, byte type, ByteBuffer frame) throws Exception;

    Link register(SocketChannel channel) throws IOException {
      channel.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
      Link link = new Link(channel);
      channel.register(selector, SelectionKey.OP_READ, link);
      return link;
    }

    void connect(int ownIndex, int peer) throws Exception {
      for (int attempt = 0; !links.containsKey(peer); attempt++) {
        try {
          Link link = register(SocketChannel.open(new InetSocketAddress(hosts.get(peer), PORT)));
          links.put(peer, link);
          send(link, HELLO, 0, ownIndex);
          flush();
        } catch (IOException exception) {
          if (attempt == 120) throw exception;
          Thread.sleep(500);
        }
      }
    }

    void send(Link link, byte type, int paddingBytes, long... fields) {
      if (link == null) return;
      int length = 1 + 8 * fields.length + paddingBytes;
      if (link.output.remaining() < length + 4) {
        link.output = ByteBuffer.allocate(2 * (link.output.capacity() + length)).put(link.output.flip());
      }
      link.output.putInt(length).put(type);
      for (long field : fields) link.output.putLong(field);
      link.output.position(link.output.position() + paddingBytes);
      dirtyLinks.add(link);
    }

    void flush() throws GeneralSecurityException {
      for (Iterator<Link> iterator = dirtyLinks.iterator(); iterator.hasNext(); ) {
        if (writeLink(iterator.next())) iterator.remove();
      }
    }

    /** Returns whether nothing is left to write. */
    boolean writeLink(Link link) throws GeneralSecurityException {
      crypto.encrypt(link.output.position());
      try {
        link.channel.write(link.output.flip());
        link.output.compact();
      } catch (IOException closed) {
        link.output.clear();
      }
      return link.output.position() == 0;
    }

    void poll(long timeoutNanos) throws Exception {
      if (!dirtyLinks.isEmpty()) timeoutNanos = Math.min(timeoutNanos, 1_000_000);
      if (timeoutNanos <= 0) selector.selectNow();
      else selector.select((timeoutNanos + 999_999) / 1_000_000);
      for (SelectionKey key : selector.selectedKeys()) {
        if (key.channel() instanceof ServerSocketChannel server) {
          for (SocketChannel channel; (channel = server.accept()) != null; ) register(channel);
        } else {
          readFrames((Link) key.attachment());
        }
      }
      selector.selectedKeys().clear();
    }

    void readFrames(Link link) throws Exception {
      if (!link.input.hasRemaining()) {
        link.input = ByteBuffer.allocate(2 * link.input.capacity()).put(link.input.flip());
      }
      int count;
      try {
        count = link.channel.read(link.input);
      } catch (IOException closed) {
        count = -1;
      }
      if (count < 0) {
        link.channel.close();
        return;
      }
      crypto.encrypt(count);
      ByteBuffer input = link.input.flip();
      while (input.remaining() >= 4 && input.remaining() >= 4 + input.getInt(input.position())) {
        int end = input.getInt() + input.position();
        handleFrame(link, input.get(), input);
        input.position(end);
      }
      input.compact();
    }
  }

  /** An entry of an update. Only a debit to another ledger has a destination. */
  record Entry(long id, int shard, int destination, boolean signed) {}

  static final class Update {
    List<Entry> entries;
    int prevoteCount, cosignatureCount;
    long lockTime = Long.MAX_VALUE;
  }

  record UpdateId(int operator, long height) {}

  static final class Node extends Endpoint {
    final int index;
    final int[] members;
    final FileChannel log;
    final ByteBuffer record = ByteBuffer.allocateDirect(1 << 20);
    final TreeMap<Long, Update> unsaved = new TreeMap<>();
    final Map<Integer, int[]> membersByOperator = new HashMap<>();
    /** How many of an update's proposal and echoes have arrived, until all have. */
    final Map<UpdateId, Integer> arrivalCounts = new HashMap<>();
    List<Entry> waiting = new ArrayList<>();
    long height, lastProposalTime, logOffset, intervalNanos, hedgeNanos;
    boolean sendsBeforeSync, skipsPeerChecks;
    int unsyncedBytes;

    Node(List<String> hosts, int index, Path directory) throws Exception {
      super(hosts);
      this.index = index;
      members = drawMembers(hosts.size(), index);
      log = FileChannel.open(directory.resolve("floor.log"), StandardOpenOption.CREATE, StandardOpenOption.WRITE);
      for (int i = 0; i < 64; i++) log.write(record.clear());
      log.force(true);
    }

    /** Five random offsets in one random cycle give every operator five seats. */
    static int[] drawMembers(int operatorCount, int operator) {
      Random random = new Random(1);
      List<Integer> cycle = new ArrayList<>();
      for (int i = 0; i < operatorCount; i++) cycle.add(i);
      Collections.shuffle(cycle, random);
      int position = cycle.indexOf(operator);
      return random.ints(1, operatorCount).distinct().limit(MEMBER_COUNT)
          .map(offset -> cycle.get((position + offset) % operatorCount)).toArray();
    }

    void run() throws Exception {
      ServerSocketChannel.open().bind(new InetSocketAddress(PORT), 2048).configureBlocking(false)
          .register(selector, SelectionKey.OP_ACCEPT);
      for (int peer = index - 1; peer >= 0; peer--) connect(index, peer);
      System.out.println("ready");
      while (true) {
        long deadline = System.nanoTime() + 1_000_000_000L;
        if (!waiting.isEmpty()) deadline = lastProposalTime + intervalNanos;
        for (Update update : unsaved.values()) deadline = Math.min(deadline, update.lockTime);
        poll(deadline - System.nanoTime());
        long now = System.nanoTime();
        unsaved.forEach((updateHeight, update) -> {
          if (update.lockTime > now) return;
          update.lockTime = Long.MAX_VALUE;
          for (int member : members) send(links.get(member), LOCK, 4 * 68, updateHeight);
        });
        // Proposals sent before the operator's own sync must not carry its unsynced prevotes.
        if (sendsBeforeSync) sync();
        if (!waiting.isEmpty() && now - lastProposalTime >= intervalNanos) propose(now);
        if (sendsBeforeSync) flush();
        sync();
        flush();
      }
    }

    void sync() throws IOException {
      if (unsyncedBytes == 0) return;
      logOffset += log.write(record.clear().limit(Math.min(unsyncedBytes, record.capacity())), logOffset);
      logOffset %= 60 << 20;
      log.force(false);
      unsyncedBytes = 0;
    }

    void propose(long now) throws GeneralSecurityException {
      Update update = new Update();
      update.entries = waiting;
      waiting = new ArrayList<>();
      lastProposalTime = now;
      unsaved.put(++height, update);
      int entryCount = update.entries.size();
      long signedCount = update.entries.stream().filter(Entry::signed).count();
      execute(entryCount);
      for (int member : members) {
        send(links.get(member), PROPOSAL, 300 + entryCount * ENTRY_BYTES, height, index, entryCount, signedCount);
      }
    }

    void execute(int entryCount) throws GeneralSecurityException {
      crypto.hash(4 + entryCount * HASHES_PER_ENTRY);
      crypto.sign();
      unsyncedBytes += 300 + entryCount * ENTRY_BYTES;
    }

    @Override
    void handleFrame(Link link, byte type, ByteBuffer frame) throws Exception {
      long first = frame.getLong();
      switch (type) {
        case HELLO -> links.put((int) first, link);
        case OPTIONS -> {
          intervalNanos = first * 1_000_000;
          hedgeNanos = frame.getLong() * 1_000_000;
          sendsBeforeSync = frame.getLong() == 1;
          skipsPeerChecks = frame.getLong() == 1;
        }
        case REQUEST, READ -> {
          crypto.verify(type == REQUEST ? 1 : 0);
          waiting.add(new Entry(first, (int) frame.getLong(), (int) frame.getLong(), type == REQUEST));
        }
        case PROPOSAL -> {
          UpdateId id = new UpdateId((int) frame.getLong(), first);
          sendEchoes(id);
          int entryCount = (int) frame.getLong();
          int share = (int) ((frame.getLong() * 3 + first % MEMBER_COUNT) / MEMBER_COUNT);
          crypto.verify(share + (skipsPeerChecks ? 0 : 1));
          execute(entryCount);
          countArrival(id);
        }
        case ECHO -> countArrival(new UpdateId((int) frame.getLong(), first));
        case LOCK -> {
          crypto.verify(3);
          execute(0);
          send(link, COSIGNATURE, 100, first);
        }
        case PREVOTE, COSIGNATURE -> {
          Update update = unsaved.get(first);
          if (update == null) return;
          crypto.verify(skipsPeerChecks ? 0 : 1);
          if (type == COSIGNATURE) update.cosignatureCount++;
          else if (++update.prevoteCount == 4 && hedgeNanos > 0) update.lockTime = System.nanoTime() + hedgeNanos;
          if (update.prevoteCount == MEMBER_COUNT || update.cosignatureCount == 3) save(first);
        }
        case DELIVERY -> {
          crypto.verify(MEMBER_COUNT);
          for (int i = 0; i < first; i++) waiting.add(new Entry(frame.getLong(), (int) frame.getLong(), -1, false));
        }
        default -> throw new IOException("unknown frame type " + type);
      }
    }

    /** An echo needs no sync, so it leaves at once unless its link holds frames that wait for one. */
    void sendEchoes(UpdateId id) throws GeneralSecurityException {
      int[] seats = membersByOperator.computeIfAbsent(id.operator(), operator -> drawMembers(hosts.size(), operator));
      int seat = 0;
      while (seats[seat] != index) seat++;
      for (int offset = 1; offset <= ECHO_COUNT; offset++) {
        Link link = links.get(seats[Math.floorMod(seat - offset, MEMBER_COUNT)]);
        boolean isIdle = link != null && !dirtyLinks.contains(link);
        send(link, ECHO, 32, id.height(), id.operator());
        if (isIdle && writeLink(link)) dirtyLinks.remove(link);
      }
    }

    /** The prevote waits for a sync after the last echo. */
    void countArrival(UpdateId id) {
      if (arrivalCounts.merge(id, 1, Integer::sum) <= ECHO_COUNT) return;
      arrivalCounts.remove(id);
      unsyncedBytes += 100;
      send(links.get(id.operator()), PREVOTE, 100, id.height());
    }

    void save(long savedHeight) {
      Map<Integer, List<Entry>> byDestination = new HashMap<>();
      SortedMap<Long, Update> saved = unsaved.headMap(savedHeight, true);
      for (Update update : saved.values()) {
        for (Entry entry : update.entries) {
          send(links.get(entry.shard()), ANSWER, PROOF_BYTES, entry.id());
          if (entry.destination() >= 0) byDestination.computeIfAbsent(entry.destination(), _ -> new ArrayList<>()).add(entry);
        }
      }
      saved.clear();
      byDestination.forEach((destination, entries) -> {
        long[] fields = new long[1 + 2 * entries.size()];
        fields[0] = entries.size();
        for (int i = 0; i < entries.size(); i++) {
          fields[1 + 2 * i] = entries.get(i).id();
          fields[2 + 2 * i] = entries.get(i).shard();
        }
        send(links.get(destination), DELIVERY, PROOF_BYTES + 100 * entries.size(), fields);
      });
    }
  }

  /** Open-loop Poisson arrivals: Zipf 0.8 over ledgers, 90% across ledgers, half a read per transfer. */
  static final class Load extends Endpoint {
    final int shard;
    final double rate;
    final long startMillis, phaseNanos;
    final List<String> phases;
    final double[] cumulativeWeights;
    final Random random;
    final Map<Long, long[]> pending = new HashMap<>();
    final List<List<Long>> latencies = new ArrayList<>();

    Load(List<String> hosts, String[] arguments) throws Exception {
      super(hosts);
      shard = 100_000 + Integer.parseInt(arguments[2]);
      rate = Double.parseDouble(arguments[3]);
      startMillis = Long.parseLong(arguments[4]);
      phaseNanos = Long.parseLong(arguments[5]) * 1_000_000_000L;
      phases = List.of(arguments).subList(6, arguments.length);
      random = new Random(shard + startMillis);
      cumulativeWeights = new double[hosts.size()];
      for (int i = 0; i < hosts.size(); i++) {
        cumulativeWeights[i] = (i == 0 ? 0 : cumulativeWeights[i - 1]) + Math.pow(i + 1, -0.8);
      }
    }

    int drawLedger() {
      return -1 - Arrays.binarySearch(cumulativeWeights, random.nextDouble() * cumulativeWeights[hosts.size() - 1]);
    }

    void run() throws Exception {
      for (int peer = 0; peer < hosts.size(); peer++) connect(shard, peer);
      Thread.sleep(Math.max(0, startMillis - System.currentTimeMillis()));
      long arrival = System.nanoTime(), id = 0;
      for (String phase : phases) {
        long[] options = Arrays.stream(phase.split(",")).mapToLong(Long::parseLong).toArray();
        for (Link link : links.values()) send(link, OPTIONS, 0, options);
        latencies.add(new ArrayList<>());
        long end = arrival + phaseNanos, timedFrom = arrival + 1_000_000_000L;
        double phaseRate = rate * (options.length > 4 ? options[4] : 1);
        while (arrival < end) {
          for (; arrival <= System.nanoTime() && arrival < end; arrival -= (long) (Math.log(1 - random.nextDouble()) / phaseRate * 1e9)) {
            int source = drawLedger(), destination = random.nextDouble() < 0.9 ? source : -1;
            while (destination == source) destination = drawLedger();
            if (arrival >= timedFrom) pending.put(id, new long[] {arrival, destination < 0 ? 1 : 2, latencies.size() - 1});
            send(links.get(source), REQUEST, 200, id++, shard, destination);
            if (random.nextBoolean()) send(links.get(drawLedger()), READ, 60, id++, shard, -1);
          }
          flush();
          poll(arrival - System.nanoTime());
        }
      }
      for (long end = System.nanoTime() + 10_000_000_000L; !pending.isEmpty() && System.nanoTime() < end; ) poll(10_000_000);
      for (long[] transfer : pending.values()) latencies.get((int) transfer[2]).add(Long.MAX_VALUE);
      for (int i = 0; i < phases.size(); i++) {
        List<Long> sorted = latencies.get(i).stream().sorted().toList();
        System.out.printf("%-14s n=%d p50=%.0f p99=%.0f p999=%.0f%n", phases.get(i), sorted.size(),
            sorted.get(sorted.size() / 2) / 1e6, sorted.get((int) (sorted.size() * 0.99)) / 1e6, sorted.get((int) (sorted.size() * 0.999)) / 1e6);
      }
    }

    @Override
    void handleFrame(Link link, byte type, ByteBuffer frame) {
      long id = frame.getLong();
      long[] transfer = pending.get(id);
      if (transfer != null && --transfer[1] == 0) {
        latencies.get((int) transfer[2]).add(System.nanoTime() - transfer[0]);
        pending.remove(id);
      }
    }
  }
}
