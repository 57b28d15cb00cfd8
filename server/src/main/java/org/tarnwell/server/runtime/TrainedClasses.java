package org.tarnwell.server.runtime;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;

/**
 * The classes that an AOT cache's training run initialized, which a file beside the cache lists.
 * The JVM optimizes a trained method early only once every class in its profile is initialized.
 */
public final class TrainedClasses {
  private static final String FILE_SUFFIX = ".classes";

  /** A row of VM.classes. The name of an array or a hidden class has other characters. */
  private static final Pattern INITIALIZED_ROW =
      Pattern.compile(" fully_initialized .* ([\\w.$]+) *$", Pattern.MULTILINE);

  /** Only the listing itself uses these. */
  private static final Pattern MANAGEMENT_CLASS = Pattern.compile("jmx|jfr|management");

  private TrainedClasses() {}

  /** Lists the classes that this JVM has initialized so far. */
  public static void writeList(Path cacheFile) throws IOException {
    try {
      Object table =
          ManagementFactory.getPlatformMBeanServer()
              .invoke(
                  new ObjectName("com.sun.management:type=DiagnosticCommand"),
                  "vmClasses",
                  new Object[] {new String[0]},
                  new String[] {String[].class.getName()});
      Files.write(
          Path.of(cacheFile + FILE_SUFFIX),
          INITIALIZED_ROW
              .matcher(table.toString())
              .results()
              .map(row -> row.group(1))
              .filter(MANAGEMENT_CLASS.asPredicate().negate())
              .sorted()
              .toList());
    } catch (JMException exception) {
      throw new IOException("cannot list the classes of this JVM", exception);
    }
  }

  /** Does nothing without a cache. */
  static void initializeClasses() throws IOException, ClassNotFoundException {
    String cacheFile =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
            .getVMOption("AOTCache")
            .getValue();
    Path listFile = Path.of(cacheFile + FILE_SUFFIX);
    if (!cacheFile.isEmpty() && Files.exists(listFile)) {
      initializeClasses(listFile);
    }
  }

  static void initializeClasses(Path listFile) throws IOException, ClassNotFoundException {
    List<Class<?>> types = new ArrayList<>();
    for (String name : Files.readAllLines(listFile)) {
      try {
        types.add(Class.forName(name, false, ClassLoader.getSystemClassLoader()));
      } catch (ClassNotFoundException _) {
        // The training generated that class.
      }
    }
    // A subclass before its superclass could deadlock with another thread's first use of both.
    types.sort(Comparator.comparingInt(TrainedClasses::countSuperclasses));
    for (Class<?> type : types) {
      Class.forName(type.getName(), true, type.getClassLoader());
    }
  }

  private static int countSuperclasses(Class<?> type) {
    return type.getSuperclass() == null ? 0 : 1 + countSuperclasses(type.getSuperclass());
  }
}
