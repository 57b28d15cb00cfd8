# One node's old head set the TypeScript SDK's expiries

**Status:** fixed.

**Found by** a developer, after an independent tester of the clients had shown the same in the Java SDK. It was shown against a mock network only.

**How it showed.** With the chain down, an idle client took its height from the leader's head. A leader that replayed an old one made it sign requests that had already expired.

**Cause.** `getHead` and cached reads recorded their header as a current height, although nothing proves its age.

**Fix.** Only a chain fact, a linearizable read, or the heads of a majority of the members count as current. `refreshHeight` asks the chain and the members at once, and ends with whichever answers first.

**Test.** `sdk-typescript/test/chain-outage.test.ts`, "an old head that member replays"; the case of the first participant failed before the fix.

**Cost.** With the chain down, an idle client signs only once a majority of the members answers.
