package org.tarnwell.server.journal;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.protocol.chain.Block;
import org.tarnwell.protocol.crypto.Hash;
import org.tarnwell.protocol.crypto.Hashing;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.server.config.EtcdConfig;
import org.tarnwell.server.testing.TestEtcd;

class EtcdJournalTest extends BlockJournalContract {
  @TempDir static Path directory;
  private static TestEtcd etcd;

  /** Gives each test its own keys. */
  private final Hash prefix =
      Hashing.hashBytes(Encoding.encodeValue(UUID.class, UUID.randomUUID()));

  @BeforeAll
  static void startEtcd() throws IOException {
    etcd = new TestEtcd(directory.resolve("shared"), 3);
  }

  @AfterAll
  static void stopEtcd() {
    etcd.close();
  }

  @Override
  EtcdJournal openJournal(RecordCodec recordCodec) throws IOException {
    return new EtcdJournal(directory, etcd.getConfig(), prefix, recordCodec);
  }

  @Override
  void trimBlocks(long height) throws IOException {
    try (EtcdJournal journal = openJournal(codec)) {
      journal.trimBlocks(height);
    }
  }

  /** Every third height has blocks of two parts. */
  @Test
  void exactlyOneOfConcurrentAppendsSucceeds() throws Exception {
    try (ExecutorService executor = Executors.newCachedThreadPool();
        BlockJournal reader = openJournal(codec)) {
      for (int height = 1; height <= 9; height++) {
        BlockJournal.Tip tip = reader.readTip();
        int paddingBytes = height % 3 == 0 ? EtcdJournal.PART_BYTES + 100 : 0;
        List<Callable<List<Hash>>> writers =
            IntStream.range(0, 3)
                .mapToObj(writer -> createBlock(tip.height() + 1, tip.hash(), writer, paddingBytes))
                .<Callable<List<Hash>>>map(block -> () -> attemptAppend(block))
                .toList();
        List<Hash> accepted = new ArrayList<>();
        for (Future<List<Hash>> result : executor.invokeAll(writers)) {
          accepted.addAll(result.get());
        }
        assertThat(accepted)
            .containsExactly(Hashing.hashRecord(reader.readBlocks(height).getFirst()));
      }
    }
  }

  /** Returns the block's hash if the append succeeds. */
  private List<Hash> attemptAppend(Block block) throws IOException {
    try (BlockJournal journal = openJournal(codec)) {
      journal.appendBlock(block.parent(), block);
      return List.of(Hashing.hashRecord(block));
    } catch (UncheckedIOException refusal) {
      assertThat(refusal).hasMessageContaining("a second chain process");
      return List.of();
    }
  }

  /** Forwards each request to a member, and its response only if isDelivered accepts the body. */
  private static HttpServer startProxy(Predicate<String> isDelivered) throws IOException {
    String member = etcd.getConfig().endpoints().getFirst();
    HttpServer proxy = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0);
    proxy.createContext(
        "/",
        exchange -> {
          HttpRequest request =
              HttpRequest.newBuilder(URI.create(member + exchange.getRequestURI()))
                  .POST(
                      HttpRequest.BodyPublishers.ofByteArray(
                          exchange.getRequestBody().readAllBytes()))
                  .build();
          try (exchange;
              HttpClient client =
                  HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
            String body =
                client.sendAsync(request, HttpResponse.BodyHandlers.ofString()).join().body();
            if (isDelivered.test(body)) {
              exchange.sendResponseHeaders(200, 0);
              exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
            }
          }
        });
    proxy.start();
    return proxy;
  }

  @Test
  void pageThatALinkCannotCarryIsReadBlockByBlock() throws IOException {
    HttpServer proxy = startProxy(body -> body.length() < 200_000);
    EtcdConfig config =
        new EtcdConfig(List.of("http://127.0.0.1:" + proxy.getAddress().getPort()), null, null);
    try (BlockJournal journal = new EtcdJournal(directory, config, prefix, codec)) {
      Hash parent = Hash.ZERO;
      for (int height = 1; height <= 3; height++) {
        Block block = createBlock(height, parent, 1, 100_000);
        journal.appendBlock(parent, block);
        parent = Hashing.hashRecord(block);
      }
      assertThat(journal.readBlocks(1)).hasSize(1);
      assertThat(journal.readBlocks(2)).hasSize(1);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void appendWhoseResponseIsLostSucceeds() throws IOException {
    String member = etcd.getConfig().endpoints().getFirst();
    AtomicInteger forwardedCount = new AtomicInteger();
    HttpServer proxy =
        startProxy(
            body -> {
              forwardedCount.addAndGet(body.contains("\"succeeded\":true") ? 1 : 0);
              return false;
            });
    EtcdConfig config =
        new EtcdConfig(
            List.of("http://127.0.0.1:" + proxy.getAddress().getPort(), member), null, null);
    try (BlockJournal journal = new EtcdJournal(directory, config, prefix, codec)) {
      Block block = createBlock(1, Hash.ZERO, 1, 0);
      journal.appendBlock(Hash.ZERO, block);
      assertThat(forwardedCount).hasValue(1);
      assertThat(journal.readBlocks(1)).containsExactly(block);
    } finally {
      proxy.stop(0);
    }
  }

  @Test
  void appendsSurviveTheLossOfAnyLeaderButNotOfAMajority() throws IOException {
    try (TestEtcd own = new TestEtcd(directory.resolve("own"), 3);
        BlockJournal journal = new EtcdJournal(directory, own.getConfig(), prefix, codec)) {
      List<Block> blocks = new ArrayList<>(appendBlocks(journal, 1));
      for (int round = 0; round < 2; round++) {
        int leader = own.waitForLeader();
        own.killMember(leader);
        Block next = createBlock(blocks.size() + 1, Hashing.hashRecord(blocks.getLast()), 1, 0);
        journal.appendBlock(next.parent(), next);
        blocks.add(next);
        own.startMember(leader);
      }
      assertThat(readAllBlocks(journal, 1)).isEqualTo(blocks);

      own.killMember(0);
      own.killMember(1);
      Block refused = createBlock(blocks.size() + 1, Hashing.hashRecord(blocks.getLast()), 1, 0);
      assertThatThrownBy(() -> journal.appendBlock(refused.parent(), refused))
          .hasMessageContaining("no member has answered");
    }
  }
}
