package org.tarnwell.lab.record;

import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;

/** Runs the concurrent parts of a run, so that a failure in one ends all. */
public final class Tasks {
  /** A task without a result. */
  public interface Step {
    void runStep() throws IOException, InterruptedException;
  }

  private Tasks() {}

  /** Runs each step on its own thread. The first failure interrupts the others and is thrown. */
  public static void runAll(List<Step> steps) throws InterruptedException {
    try (ExecutorService executor = Executors.newCachedThreadPool()) {
      CompletionService<Boolean> completions = new ExecutorCompletionService<>(executor);
      try {
        for (Step step : steps) {
          var _ =
              completions.submit(
                  () -> {
                    step.runStep();
                    return true;
                  });
        }
        for (int count = 0; count < steps.size(); count++) {
          completions.take().get();
        }
      } catch (ExecutionException exception) {
        Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
        throw new CompletionException(cause.getMessage(), cause);
      } finally {
        executor.shutdownNow();
      }
    }
  }
}
