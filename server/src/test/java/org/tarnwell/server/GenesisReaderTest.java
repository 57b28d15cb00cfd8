package org.tarnwell.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.update.Entry;
import org.tarnwell.protocol.update.Update;
import org.tarnwell.protocol.update.UpdateBody;
import org.tarnwell.server.storage.CorruptStoreException;

final class GenesisReaderTest {
  @TempDir Path directory;

  private static Update createUpdate(int walletCount) {
    Entry.OpeningBalance wallet =
        new Entry.OpeningBalance(PublicKey.wrapArray(new byte[PublicKey.LENGTH]), walletCount);
    Entry allocation = new Entry.Allocation(Collections.nCopies(walletCount, wallet), null);
    return new Update(
        ServerFixture.HEADER, Update.NO_SIGNATURE, new UpdateBody(List.of(allocation), List.of()));
  }

  @Test
  void readsUpdatesOfAnySizeFromSeveralFiles() throws IOException {
    List<Update> updates = List.of(createUpdate(1), createUpdate(60_000), createUpdate(2));
    GenesisFiles.writeUpdates(directory, 1, updates.subList(0, 2));
    GenesisFiles.writeUpdates(directory, 2, List.of());
    GenesisFiles.writeUpdates(directory, 3, updates.subList(2, 3));

    assertThat(GenesisFiles.readUpdates(directory)).isEqualTo(updates);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void decodesAnUpdateBeforeItMeetsLaterDamage(int lengthChange) throws IOException {
    GenesisFiles.writeUpdates(directory, 1, List.of(createUpdate(1), createUpdate(2)));
    Path file = GenesisFiles.listFiles(directory).getFirst();
    byte[] content = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(content, content.length + lengthChange));
    GenesisReader reader = new GenesisReader(List.of(file));

    assertThat(reader.next()).isEqualTo(createUpdate(1));
    assertThatThrownBy(reader::next).isInstanceOf(CorruptStoreException.class);
  }
}
