package org.tarnwell.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TrainedClassesTest {
  private static final List<String> INITIALIZED_NAMES = new ArrayList<>();

  private static class Base {
    static {
      INITIALIZED_NAMES.add("base");
    }
  }

  private static final class Derived extends Base {
    static {
      INITIALIZED_NAMES.add("derived");
    }
  }

  @Test
  void listsOnlyInitializedClassesAndInitializesAListWithAMissingOne(@TempDir Path directory)
      throws Exception {
    String derivedName = Derived.class.getName();
    TrainedClasses.writeList(directory.resolve("node.aot"));
    Path listFile = directory.resolve("node.aot.classes");
    assertThat(Files.readAllLines(listFile))
        .contains("java.lang.String", "java.util.HashMap$Node", getClass().getName())
        .doesNotContain(derivedName);

    Files.write(listFile, List.of("generated.Missing", derivedName));
    TrainedClasses.initializeClasses(listFile);
    assertThat(INITIALIZED_NAMES).containsExactly("base", "derived");
  }
}
