package org.tarnwell.server.runtime;

import java.io.IOException;
import java.net.JarURLConnection;
import java.net.URL;
import java.util.Objects;
import java.util.jar.JarEntry;

/** Loads the classes of a jar before their first use. */
public final class ClassPreloader {
  private static final String CLASS_SUFFIX = ".class";

  private ClassPreloader() {}

  /**
   * Loads every class in the jar of type, a top-level class. Classes in a directory are skipped.
   */
  public static void loadClassesBeside(Class<?> type, boolean initialize) throws IOException {
    // A class from an AOT cache that was recorded in another directory has no code source.
    URL location = Objects.requireNonNull(type.getResource(type.getSimpleName() + CLASS_SUFFIX));
    if (!(location.openConnection() instanceof JarURLConnection jar)) {
      return;
    }
    try {
      for (String name : jar.getJarFile().stream().map(JarEntry::getName).toList()) {
        if (name.endsWith(CLASS_SUFFIX) && !name.contains("-")) {
          Class.forName(
              name.replace(CLASS_SUFFIX, "").replace('/', '.'), initialize, type.getClassLoader());
        }
      }
    } catch (ClassNotFoundException failure) {
      throw new IOException("cannot load the classes beside type=" + type.getName(), failure);
    }
  }
}
