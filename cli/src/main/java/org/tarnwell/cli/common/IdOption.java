package org.tarnwell.cli.common;

import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.tarnwell.client.RequestIds;
import picocli.CommandLine.Option;

/** The id that makes a repeat of a command safe. */
public final class IdOption {
  @Option(
      names = "--id",
      paramLabel = "ID",
      description = "A UUID. Repeating the command with it never applies twice. Default: random.")
  private @Nullable UUID chosenId;

  private @Nullable UUID randomId;

  /** Returns whether the user chose the id, so that it may have been used before. */
  public boolean isChosen() {
    return chosenId != null;
  }

  public UUID getId() {
    if (chosenId != null) {
      return chosenId;
    }
    if (randomId == null) {
      randomId = RequestIds.createId();
    }
    return randomId;
  }
}
