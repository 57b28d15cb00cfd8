package org.tarnwell.testing;

/** Marks the test of a known issue as expected to fail. */
public final class ExpectedFailure {
  /** Asserts a promise. It holds no set-up, whose failure would pass as the known issue. */
  @FunctionalInterface
  public interface PromiseCheck {
    void checkPromise() throws Exception;
  }

  private ExpectedFailure() {}

  /**
   * Returns only if {@code check} throws an {@link AssertionError}.
   *
   * @param bugName the NAME of {@code journal/bugs/NAME.md}
   */
  public static void expectFailure(String bugName, PromiseCheck check) {
    try {
      check.checkPromise();
    } catch (AssertionError violation) {
      System.out.println("Expected failure of bug=" + bugName + ": " + violation.getMessage());
      return;
    } catch (Exception exception) {
      throw new IllegalStateException("the check of bug=" + bugName + " did not finish", exception);
    }
    throw new AssertionError(
        "the check of bug=" + bugName + " passed; remove its marker and its known issue");
  }
}
