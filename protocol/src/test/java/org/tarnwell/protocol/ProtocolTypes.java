package org.tarnwell.protocol;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.tarnwell.protocol.crypto.Domain;
import org.tarnwell.protocol.crypto.MerklePath;
import org.tarnwell.protocol.wallet.Address;

/** Finds the records and sealed interfaces that protocol messages are made of. */
public final class ProtocolTypes {
  /** These packages hold implementation records that are never encoded on their own. */
  private static final Pattern INTERNAL =
      Pattern.compile("org\\.tarnwell\\.protocol\\.(encoding|crypto|verification)\\..*");

  private ProtocolTypes() {}

  public static Path getRepositoryRoot() {
    return Path.of(System.getProperty("tarnwell.root", ".."));
  }

  /** Returns the public records, enums and sealed interfaces, sorted by name. */
  public static List<Class<?>> listTypes() throws Exception {
    Path classes =
        Path.of(Address.class.getProtectionDomain().getCodeSource().getLocation().toURI());
    List<Class<?>> types = new ArrayList<>();
    try (Stream<Path> files = Files.walk(classes)) {
      for (Path file : files.filter(path -> path.toString().endsWith(".class")).toList()) {
        Class<?> type =
            Class.forName(
                classes.relativize(file).toString().replace(".class", "").replace('/', '.'),
                false,
                Address.class.getClassLoader());
        boolean isInternal =
            INTERNAL.matcher(type.getName()).matches()
                && type != MerklePath.class
                && !type.isAnnotationPresent(Domain.class);
        if (!isInternal
            && java.lang.reflect.Modifier.isPublic(type.getModifiers())
            && (type.isRecord() || type.isEnum() || type.isSealed())) {
          types.add(type);
        }
      }
    }
    types.sort(Comparator.comparing(Class::getName));
    return types;
  }
}
