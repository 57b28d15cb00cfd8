package org.tarnwell.cli.backup;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.tarnwell.cli.cluster.FileTrees;
import org.tarnwell.cli.common.JsonFiles;
import org.tarnwell.protocol.encoding.Json;

/**
 * A process's configuration on its way into or out of a backup, and the TLS files that it names.
 */
final class SavedConfig {
  /** In a backup, it holds the TLS files from outside the configuration's directory. */
  private static final String EXTERNAL_DIRECTORY = "external-tls";

  /**
   * Properties of one JSON object whose files are valid only together.
   *
   * @param prefix distinguishes the groups' files in EXTERNAL_DIRECTORY
   */
  private record FileGroup(String prefix, Map<String, Object> object, List<String> properties) {
    String getExternalName(String property) {
      return EXTERNAL_DIRECTORY + "/" + prefix + property + ".pem";
    }

    Path resolveFile(Path directory, String property) {
      return directory.resolve(String.valueOf(object.get(property)));
    }
  }

  private final Map<String, Object> properties;
  private final List<FileGroup> tlsGroups = new ArrayList<>();

  SavedConfig(Class<?> type, Path file) throws IOException {
    Object config = JsonFiles.readFile(type, file, "a configuration");
    properties = copyObject((Map<?, ?>) Json.readValue(Object.class, Json.writeValue(config)));
    addTlsGroups("", properties);
    if (properties.get("journal_etcd") instanceof Map<?, ?> object) {
      Map<String, Object> etcd = copyObject(object);
      properties.put("journal_etcd", etcd);
      addTlsGroups("etcd_", etcd);
    }
  }

  private void addTlsGroups(String prefix, Map<String, Object> parent) {
    for (String name : List.of("api_tls", "tls", "client_tls")) {
      if (parent.get(name) instanceof Map<?, ?> object) {
        Map<String, Object> tls = copyObject(object);
        parent.put(name, tls);
        tlsGroups.add(new FileGroup(prefix, tls, List.of("certificate_file", "private_key_file")));
      }
    }
    if (parent.get("certificate_authority_file") != null) {
      tlsGroups.add(new FileGroup(prefix, parent, List.of("certificate_authority_file")));
    }
  }

  private static Map<String, Object> copyObject(Map<?, ?> object) {
    Map<String, Object> copy = new LinkedHashMap<>();
    object.forEach((name, value) -> copy.put(name.toString(), value));
    return copy;
  }

  Map<String, Object> getProperties() {
    return properties;
  }

  /**
   * Returns the TLS files by their name in a backup. Makes the paths within directory relative, and
   * the others absolute.
   */
  Map<String, Path> exportTlsFiles(Path directory) throws IOException {
    Path root = directory.toRealPath();
    Map<String, Path> files = new LinkedHashMap<>();
    for (FileGroup group : tlsGroups) {
      for (String property : group.properties()) {
        Path file = group.resolveFile(root, property);
        // The file itself may be a symbolic link that a renewal replaces.
        Path located =
            Objects.requireNonNull(file.getParent()).toRealPath().resolve(file.getFileName());
        if (located.startsWith(root)) {
          String name = root.relativize(located).toString();
          group.object().put(property, name);
          files.put(name, file);
        } else {
          if (!Path.of(String.valueOf(group.object().get(property))).isAbsolute()) {
            group.object().put(property, located.toString());
          }
          files.put(group.getExternalName(property), file);
        }
      }
    }
    return files;
  }

  /**
   * Keeps each group of TLS files that the host has, since those may be renewed, and deletes the
   * backup's copies from staging. Points the configuration at the backup's copies of the others.
   */
  void importTlsFiles(Path staging, Path directory) throws IOException {
    for (FileGroup group : tlsGroups) {
      boolean isPresent =
          group.properties().stream()
              .allMatch(property -> Files.exists(group.resolveFile(directory, property)));
      for (String property : group.properties()) {
        boolean isExternal = Files.exists(staging.resolve(group.getExternalName(property)));
        Path copy =
            isExternal
                ? staging.resolve(group.getExternalName(property))
                : group.resolveFile(staging, property).normalize();
        if (isPresent && copy.startsWith(staging)) {
          FileTrees.deleteTree(copy);
        } else if (isExternal) {
          group.object().put(property, group.getExternalName(property));
        }
      }
    }
  }

  /** A backup of 0.3.0 or earlier has only the TLS files that were configured by a bare name. */
  List<String> listMissingTlsFiles(Path directory) {
    return tlsGroups.stream()
        .flatMap(
            group -> group.properties().stream().map(name -> group.resolveFile(directory, name)))
        .filter(Files::notExists)
        .map(Path::toString)
        .toList();
  }
}
