# Restored members deny a valid key, and accept a revoked one

**Status:** fixed. A member that is cut off [still accepts a revoked key](revoked-key-at-partitioned-member.md).

## How it showed

An independent tester of recorded histories showed it on real processes. Two of 3 members restart from backups that predate a view key. They answered it with
`unauthorized`, which is final, so `getBalance` threw and `followHistory` ended. By the same code a restored member accepted a key that was revoked after its backup.

## Cause

The node looked the key up in whatever state it held.

## Fix

- `ReadAuthorizer` denies a key only after a linearizable read of the wallet, as `CallHandler` does for requests. If that read fails, its retryable answer stands.
  The credential's signature is checked first, so that only a key's holder can tell whether the key is known.
- A replica that has lost its state, or whose log ends before the current epoch, grants no key.

## Tests

`ReadAuthorizationTest.laggingNodeDeniesNoKeyThatItCannotCheck` and the two tests after it, and `RevokedKeyTest.restoredMemberGrantsNoKeyOfItsBackup`.
The tester's script passes.

## Cost

A denial takes a signature check and a commit, and on a member an escalation slot. While a ledger is stalled, a wrong key gets a retryable answer instead of 401.
A node that lost its disk serves no wallet's data to a key until the ledger's next epoch.
