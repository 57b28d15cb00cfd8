package org.tarnwell.server.chain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.tarnwell.protocol.chain.NetworkParameters;
import org.tarnwell.protocol.crypto.PublicKey;
import org.tarnwell.protocol.encoding.Encoding;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.server.runtime.Log;
import org.tarnwell.server.storage.RocksStore;

/**
 * The edits of the genesis file's parameters. After a restore the file can be older than the
 * blocks, so only the difference from its previous version is an edit.
 */
final class ParameterEdits {
  private static final byte[] VERSIONS_KEY = {'p'};

  /** Present while the last version only combines values of others, and thus was never a file. */
  private static final byte[] SYNTHETIC_KEY = {'q'};

  /** The versions of the file that a block has published or superseded, oldest first. */
  public record FileVersions(List<NetworkParameters> versions) {}

  private final RocksStore store;
  private final NetworkParameters configured;
  private final List<NetworkParameters> versions = new ArrayList<>();

  ParameterEdits(RocksStore store, NetworkParameters configured) {
    this.store = store;
    this.configured = configured;
    byte[] stored = store.getValue(VERSIONS_KEY);
    if (stored != null) {
      versions.addAll(Encoding.decodeValue(FileVersions.class, stored).versions());
    }
  }

  /** Release 0.3.0 stored no versions, so those in its blocks stand in. Reads blocks only then. */
  void importVersions(Supplier<Stream<NetworkParameters>> published) {
    if (versions.isEmpty()) {
      published.get().forEachOrdered(this::appendVersion);
    }
  }

  boolean hasVersions() {
    return !versions.isEmpty();
  }

  boolean addsAuditor(NetworkParameters published) {
    return !published.auditors().containsAll(configured.auditors());
  }

  boolean isProcessed() {
    return !versions.isEmpty() && versions.getLast().equals(configured);
  }

  /** From now on the file's present values are no edit. */
  void markProcessed() {
    appendVersion(configured);
    if (isLastVersionSynthetic()) {
      store.deleteKey(SYNTHETIC_KEY);
    }
  }

  private boolean isLastVersionSynthetic() {
    return store.getValue(SYNTHETIC_KEY) != null;
  }

  /**
   * Accounts for a recovered block that changed the parameters. The file may date from before or
   * after that block, so only a value that neither version has is an edit. An edited file revokes
   * every auditor that it omits.
   *
   * @param replaced the published parameters before that block
   */
  void recordRecoveredChange(NetworkParameters replaced, NetworkParameters recovered) {
    if (versions.isEmpty()) {
      appendVersion(replaced);
    }
    if ((isProcessed() && !isLastVersionSynthetic()) || configured.equals(recovered)) {
      markProcessed();
      return;
    }
    excludePublishedValues(recovered);
  }

  /** The file beside a restored store can be from any host and any time, and partly edited. */
  void recordRestore(Supplier<Stream<NetworkParameters>> published) {
    if (hasVersions() && !isProcessed()) {
      published.get().forEachOrdered(this::excludePublishedValues);
    }
  }

  /** From now on, no value or auditor that the file shares with published is an edit. */
  private void excludePublishedValues(NetworkParameters published) {
    store.putValue(SYNTHETIC_KEY, new byte[] {1});
    appendVersion(
        new NetworkParameters(
            selectBaseValue(published, NetworkParameters::silenceBlocks),
            selectBaseValue(published, NetworkParameters::disputeBlocks),
            selectBaseValue(published, NetworkParameters::registrationFee),
            selectBaseValue(published, NetworkParameters::openingFee),
            Stream.concat(versions.getLast().auditors().stream(), published.auditors().stream())
                .distinct()
                .toList()));
  }

  private <T> T selectBaseValue(NetworkParameters published, Function<NetworkParameters, T> field) {
    T value = field.apply(configured);
    return value.equals(field.apply(published)) ? value : field.apply(versions.getLast());
  }

  private void appendVersion(NetworkParameters version) {
    if (versions.isEmpty() || !versions.getLast().equals(version)) {
      versions.add(version);
      store.putValue(
          VERSIONS_KEY,
          Encoding.encodeValue(FileVersions.class, new FileVersions(List.copyOf(versions))));
    }
  }

  /**
   * Returns the three-way merge of published and the file.
   *
   * @param mayBeRestored whether a file with earlier values may be an old copy, and no edit
   */
  NetworkParameters applyEdits(NetworkParameters published, boolean mayBeRestored) {
    if (versions.isEmpty()) {
      return configured;
    }
    NetworkParameters previous = versions.getLast();
    if (configured.equals(published)) {
      if (!previous.equals(published)) {
        // The administrator has replaced an ignored version, so a return to it will be an edit.
        versions.removeIf(version -> version.equals(previous) || version.equals(configured));
      }
      return configured;
    }
    NetworkParameters merged;
    if (mayBeRestored && versions.contains(configured)) {
      merged =
          new NetworkParameters(
              published.silenceBlocks(),
              published.disputeBlocks(),
              published.registrationFee(),
              published.openingFee(),
              removeRevokedAuditors(published.auditors()));
    } else if (previous.equals(published)) {
      merged = configured;
    } else {
      merged =
          new NetworkParameters(
              selectValue(published, NetworkParameters::silenceBlocks),
              selectValue(published, NetworkParameters::disputeBlocks),
              selectValue(published, NetworkParameters::registrationFee),
              selectValue(published, NetworkParameters::openingFee),
              mergeAuditors(published.auditors()));
    }
    if (!merged.equals(configured)) {
      Log.logWarning(
          "genesis_parameters_outdated",
          "the parameters of the genesis file are older than the blocks; the chain keeps "
              + Json.writeString(merged)
              + "; copy these values into the file and restart the chain");
    }
    return merged;
  }

  private <T> T selectValue(NetworkParameters published, Function<NetworkParameters, T> field) {
    T value = field.apply(configured);
    return value.equals(field.apply(versions.getLast())) ? field.apply(published) : value;
  }

  private List<PublicKey> removeRevokedAuditors(List<PublicKey> published) {
    List<PublicKey> previous = versions.getLast().auditors();
    return published.stream()
        .filter(key -> !previous.contains(key) || configured.auditors().contains(key))
        .toList();
  }

  private List<PublicKey> mergeAuditors(List<PublicKey> published) {
    List<PublicKey> previous = versions.getLast().auditors();
    List<PublicKey> merged = new ArrayList<>(removeRevokedAuditors(published));
    for (PublicKey key : configured.auditors()) {
      if (!previous.contains(key) && !merged.contains(key)) {
        merged.add(key);
      }
    }
    return merged;
  }
}
