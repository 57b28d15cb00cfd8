package org.tarnwell.cli.cluster;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One detached process, which outlives the program that started it.
 *
 * <p>The pid file also holds the boot id and the process's start time, so a reused pid is never
 * signalled.
 */
public final class ManagedProcess {
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);
  private static final long POLL_INTERVAL_MS = 10;
  private static final int LOG_TAIL_LINES = 15;
  private static final Pattern LEADING_PID = Pattern.compile("[0-9]{1,9}");

  // Indexes into the fields of /proc/PID/stat that follow the command name.
  private static final int STAT_STATE = 0;
  private static final int STAT_THREAD_COUNT = 17;
  private static final int STAT_START_TIME = 19;

  private final String name;
  private final ProcessFiles files;
  private final String url;
  private final List<String> command;
  private boolean ownSession = true;

  /** Creates a handle and starts nothing. url is the base of the process's HTTP API. */
  public ManagedProcess(String name, ProcessFiles files, String url, List<String> command) {
    this.name = name;
    this.files = files;
    this.url = url;
    this.command = command;
  }

  /** Makes later starts stay in the caller's session, and so in its scheduler autogroup. */
  public synchronized void shareSession() {
    ownSession = false;
  }

  public String getName() {
    return name;
  }

  public ProcessFiles getFiles() {
    return files;
  }

  public String getUrl() {
    return url;
  }

  /** Returns the pid while the process runs or is paused. */
  public OptionalLong findPid() throws IOException {
    String recorded;
    try {
      recorded = Files.readString(files.getPidFile()).strip();
    } catch (NoSuchFileException neverStarted) {
      return OptionalLong.empty();
    }
    // The file is not synced, so a power loss may leave anything in it.
    Matcher matcher = LEADING_PID.matcher(recorded);
    if (!matcher.lookingAt()) {
      return OptionalLong.empty();
    }
    long pid = Long.parseLong(matcher.group());
    return recorded.equals(readIdentity(pid)) ? OptionalLong.of(pid) : OptionalLong.empty();
  }

  public boolean isRunning() throws IOException {
    return findPid().isPresent();
  }

  /** Starts the process unless it runs already, and returns without waiting for readiness. */
  public synchronized void startProcess() throws IOException {
    // Without the lock, a concurrent start would overwrite the pid of the process that survives.
    try (FileChannel channel =
            FileChannel.open(
                files.directory().resolve("process.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        FileLock _ = channel.lock()) {
      if (!isRunning()) {
        spawnProcess();
      }
    }
  }

  private void spawnProcess() throws IOException {
    // setsid replaces itself with the command, in a session that a terminal's signals do not reach.
    List<String> arguments = new ArrayList<>(ownSession ? List.of("setsid") : List.of());
    arguments.addAll(command);
    Process process =
        new ProcessBuilder(arguments)
            .redirectInput(new File("/dev/null"))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(files.getLogFile().toFile()))
            .start();
    String identity = readIdentity(process.pid());
    if (identity == null) {
      throw createExitException();
    }
    Path partial = files.directory().resolve("process.pid.partial");
    Files.writeString(partial, identity + "\n");
    Files.move(partial, files.getPidFile(), StandardCopyOption.ATOMIC_MOVE);
  }

  /** Sends SIGTERM, then SIGKILL after a timeout, and returns once the process has exited. */
  public synchronized void stopProcess() throws IOException, InterruptedException {
    // A paused process handles SIGTERM only after SIGCONT.
    sendSignals("TERM", "CONT");
    if (!waitForExit(STOP_TIMEOUT)) {
      killProcess();
    }
  }

  /** Sends SIGKILL, and returns once the process has exited. */
  public synchronized void killProcess() throws IOException, InterruptedException {
    findPid().ifPresent(pid -> ProcessHandle.of(pid).ifPresent(ProcessHandle::destroyForcibly));
    if (!waitForExit(KILL_TIMEOUT)) {
      throw new IOException(name + " still runs " + KILL_TIMEOUT.toSeconds() + " s after SIGKILL");
    }
  }

  /** Sends SIGSTOP. */
  public void pauseProcess() throws IOException, InterruptedException {
    sendSignals("STOP");
  }

  /** Sends SIGCONT. */
  public void resumeProcess() throws IOException, InterruptedException {
    sendSignals("CONT");
  }

  /** Throws, with the end of the log as the cause, unless the process runs. */
  public void requireRunning() throws IOException {
    if (!isRunning()) {
      throw createExitException();
    }
  }

  /** Returns the path of the log and its last lines other than stack frames. */
  public String describeLog() throws IOException {
    Path log = files.getLogFile();
    if (!Files.exists(log)) {
      return log + " does not exist";
    }
    List<String> lines =
        new String(Files.readAllBytes(log), StandardCharsets.UTF_8)
            .lines()
            .filter(line -> !line.startsWith("\t"))
            .toList();
    return "End of "
        + log
        + ":\n"
        + String.join(
            "\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINES), lines.size()));
  }

  private IOException createExitException() throws IOException {
    return new IOException(name + " has exited. " + describeLog());
  }

  private void sendSignals(String... signals) throws IOException, InterruptedException {
    for (String signal : signals) {
      OptionalLong pid = findPid();
      if (pid.isPresent()) {
        new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid.getAsLong())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start()
            .waitFor();
      }
    }
  }

  boolean waitForExit(Duration timeout) throws IOException, InterruptedException {
    long deadlineNs = System.nanoTime() + timeout.toNanos();
    while (isRunning()) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL_MS);
    }
    return true;
  }

  /** Returns "PID START_TIME BOOT_ID", or null if pid has exited. */
  private static @Nullable String readIdentity(long pid) throws IOException {
    String stat;
    try {
      stat = Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException exited) {
      return null;
    }
    String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
    // A zombie's other threads may still hold its sockets and file locks.
    if (fields[STAT_STATE].equals("Z") && fields[STAT_THREAD_COUNT].equals("1")) {
      return null;
    }
    String bootId = Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    return pid + " " + fields[STAT_START_TIME] + " " + bootId;
  }
}
