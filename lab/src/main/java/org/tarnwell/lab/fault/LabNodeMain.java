package org.tarnwell.lab.fault;

import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.tarnwell.cli.cluster.LaunchOptions;
import org.tarnwell.lab.trace.NodeTracer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.replication.host.CommitTuning;
import org.tarnwell.server.NodeServer;
import org.tarnwell.server.node.NodeRuntime;

/** The main class of a lab network's nodes: the production server around a {@link FaultyNode}. */
public final class LabNodeMain {
  private static final int CRASH_AFTER_WIN_EXIT_CODE = 75;

  /** A {@link CommitTuning} in JSON, for measuring each of its settings by itself. */
  private static final String TUNING_PROPERTY = "tarnwell.lab.tuning";

  private LabNodeMain() {}

  public static LaunchOptions createLaunchOptions(List<String> jvmFlags) {
    return new LaunchOptions(LabNodeMain.class.getName(), null, jvmFlags);
  }

  public static void main(String[] arguments) throws Exception {
    Path configFile = Path.of(arguments[0]).toAbsolutePath();
    Path directory = Objects.requireNonNull(configFile.getParent());
    NodeTracer tracer = NodeTracer.createIfEnabled(String.valueOf(directory.getFileName()));
    AtomicReference<@Nullable FaultState> newState = new AtomicReference<>();
    AtomicReference<Runnable> stateListener = new AtomicReference<>(() -> {});
    FaultState initialState =
        new FaultChannel(directory)
            .startListening(
                state -> {
                  newState.set(state);
                  Objects.requireNonNull(stateListener.get()).run();
                });
    String tuningJson = System.getProperty(TUNING_PROPERTY);
    CommitTuning tuning =
        tuningJson == null
            ? CommitTuning.DEFAULTS
            : Json.readValue(CommitTuning.class, tuningJson.getBytes(StandardCharsets.UTF_8));
    NodeServer.runServer(
        configFile,
        (settings, store, host) -> {
          FaultyNode node =
              new FaultyNode(
                  settings.withTuning(tuning),
                  store,
                  new FaultyHost(host, initialState, tracer),
                  newState,
                  () -> Runtime.getRuntime().halt(CRASH_AFTER_WIN_EXIT_CODE));
          stateListener.set(() -> ((NodeRuntime) host).postEvent(node::applyNewState));
          return node;
        });
  }
}
