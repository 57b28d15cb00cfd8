import assert from "node:assert/strict";
import { test } from "node:test";
import { expectFailure } from "./expected-failure.js";

test("expectFailure passes if an assertion of the check fails", async () => {
  await expectFailure("example", () => assert.equal(1, 2));
  await expectFailure("example", async () => assert.equal(await Promise.resolve(1), 2));
});

test("expectFailure fails, and names the journal file, if the check passes", async () => {
  await assert.rejects(
    expectFailure("example", () => assert.equal(1, 1)),
    /journal\/bugs\/example\.md is fixed, remove expectFailure/,
  );
});

test("expectFailure rethrows an error that is not an AssertionError", async () => {
  const error = new TypeError("fetch failed");
  await assert.rejects(
    expectFailure("example", () => Promise.reject(error)),
    (thrown) => thrown === error,
  );
});
