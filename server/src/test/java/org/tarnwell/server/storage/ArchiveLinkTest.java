package org.tarnwell.server.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.tarnwell.replication.storage.Table;
import org.tarnwell.server.storage.AppendOnlyFiles.FileRow;

/** Intact archive files on another volume are never taken for damaged ones. */
class ArchiveLinkTest {
  private static final byte[] KEY = Table.BODY.createKey(0, 1);
  private static final byte[] VALUE = {1, 2, 3};

  @TempDir Path dataDirectory;
  private Path store;
  @TempDir Path volume;
  private final List<byte[]> pointers = new ArrayList<>();
  private Map<Integer, FileRow> fileRows = Map.of();

  @BeforeEach
  void writeLinkedFile() throws IOException {
    store = dataDirectory.resolve("store");
    ArchiveLink.createLink(store, volume);
    try (ArchiveFiles archive = new ArchiveFiles(store, Map.of())) {
      archive.addValue(KEY, VALUE, (_, pointer) -> pointers.add(pointer));
      fileRows = archive.syncValues((_, pointer) -> pointers.add(pointer));
    }
  }

  private Path getTarget() throws IOException {
    return Objects.requireNonNull(ArchiveLink.findTarget(store));
  }

  private byte[] readValue(ArchiveFiles archive) throws IOException {
    return archive.readValue(KEY, pointers.getFirst(), new GroupCache());
  }

  /** As in a copy of the store by scp -r or cp -rL. */
  private void replaceLinkByTarget() throws IOException {
    Path target = getTarget();
    Files.delete(store.resolve(ArchiveLink.NAME));
    Files.move(target, store.resolve(ArchiveLink.NAME));
  }

  @Test
  void copyThatFollowedTheLinkIsReadable() throws IOException {
    replaceLinkByTarget();

    try (ArchiveFiles archive = new ArchiveFiles(store, fileRows)) {
      assertThat(readValue(archive)).isEqualTo(VALUE);
    }
    assertThat(ArchiveLink.listLinkedFiles(store)).as("files outside the store").isEmpty();
  }

  @Test
  void copyThatFollowedTheLinkIsNotLinkedAgain() throws IOException {
    replaceLinkByTarget();

    assertThatThrownBy(() -> ArchiveLink.createLink(store, volume))
        .isInstanceOf(StoreRefusedException.class)
        .hasMessageContaining("is a directory");
    assertThat(volume).isEmptyDirectory();
  }

  @Test
  void volumeThatDisappearsAfterTheStartIsNoDamage() throws IOException {
    try (ArchiveFiles archive = new ArchiveFiles(store, fileRows)) {
      Files.move(getTarget(), volume.resolve("unmounted"));

      assertThatThrownBy(() -> readValue(archive))
          .isInstanceOf(StoreRefusedException.class)
          .hasMessageContaining("mount its volume");
    }
  }

  @Test
  void deletedLedgerKeepsItsFileWhileACheckpointLinksToIt() throws IOException {
    Path checkpoint = Files.createDirectory(dataDirectory.resolve("checkpoint-1"));
    Path link = checkpoint.resolve(ArchiveLink.listLinkedFiles(store).getFirst().getFileName());
    try (ArchiveFiles archive = new ArchiveFiles(store, fileRows)) {
      AppendOnlyFiles files = archive.getFiles();
      files.linkFiles(checkpoint);
      files.releaseLedger(0);
      files.syncFiles();

      files.deleteObsoleteFiles();
      assertThat(link).isNotEmptyFile();

      Files.delete(link);
      files.deleteObsoleteFiles();
      assertThat(getTarget()).isEmptyDirectory();
    }
  }
}
