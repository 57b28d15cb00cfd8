package org.tarnwell.lab.fault;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.function.Consumer;
import org.tarnwell.protocol.encoding.Json;
import org.tarnwell.protocol.encoding.MalformedException;

/**
 * Carries a {@link FaultState} to the lab node of a directory: in a file for its next start, and in
 * a loopback datagram for the running process. A paused process gets it when it resumes.
 */
public final class FaultChannel {
  private static final int MAX_DATAGRAM_BYTES = 65_000;

  private final Path stateFile;
  private final Path portFile;

  public FaultChannel(Path nodeDirectory) {
    stateFile = nodeDirectory.resolve("faults.json");
    portFile = nodeDirectory.resolve("faults.port");
  }

  /** The file is written first, and a starting node reads it last, so no state is missed. */
  public void sendState(FaultState state, boolean running) throws IOException {
    byte[] message = Json.writeValue(state);
    replaceFile(stateFile, message);
    if (!running) {
      // The port of a dead process may belong to another program by now.
      Files.deleteIfExists(portFile);
    } else if (Files.exists(portFile)) {
      try (DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress())) {
        socket.send(
            new DatagramPacket(
                message,
                message.length,
                InetAddress.getLoopbackAddress(),
                Integer.parseInt(Files.readString(portFile))));
      }
    }
  }

  /** Returns the stored state, and passes each later one to listener on a daemon thread. */
  FaultState startListening(Consumer<FaultState> listener) throws IOException {
    DatagramSocket socket = new DatagramSocket(0, InetAddress.getLoopbackAddress());
    replaceFile(
        portFile, Integer.toString(socket.getLocalPort()).getBytes(StandardCharsets.US_ASCII));
    FaultState initialState = Json.readValue(FaultState.class, Files.readAllBytes(stateFile));
    Thread.ofPlatform()
        .daemon()
        .name("fault-channel")
        .start(
            () -> {
              while (!socket.isClosed()) {
                DatagramPacket packet =
                    new DatagramPacket(new byte[MAX_DATAGRAM_BYTES], MAX_DATAGRAM_BYTES);
                try {
                  socket.receive(packet);
                  listener.accept(
                      Json.readValue(
                          FaultState.class, Arrays.copyOf(packet.getData(), packet.getLength())));
                } catch (IOException | MalformedException exception) {
                  System.err.println("fault command ignored: " + exception.getMessage());
                }
              }
            });
    return initialState;
  }

  private static void replaceFile(Path file, byte[] content) throws IOException {
    Path partial = file.resolveSibling(file.getFileName() + ".partial");
    Files.write(partial, content);
    Files.move(partial, file, StandardCopyOption.ATOMIC_MOVE);
  }
}
