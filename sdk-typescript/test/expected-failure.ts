import { AssertionError } from "node:assert";

/**
 * Marks `check` as expected to fail because of the open bug in `journal/bugs/${bugName}.md`.
 *
 * Resolves only if `check` throws an `AssertionError`, and rethrows any other error.
 * Do the set-up outside `check`, so that a failed set-up fails the test.
 */
export async function expectFailure(bugName: string, check: () => unknown): Promise<void> {
  try {
    await check();
  } catch (error) {
    if (error instanceof AssertionError) return;
    throw error;
  }
  throw new Error(
    `the check passed, but it is marked as expected to fail: if journal/bugs/${bugName}.md is fixed, remove expectFailure`,
  );
}
