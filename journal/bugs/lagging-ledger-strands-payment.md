# A payment that starts during a stall of a lagging ledger times out

**Status:** fixed.

**Found by** an independent tester of the SDKs' fixes.

**How it showed.** The nodes were cut off from the chain for 35 blocks, and one member of three was paused for 8 s. A payment that started in the pause ended as `unknown` after its 25 s, in TypeScript and with `wallet pay`. Nothing was lost, and a repeat completed.

**Cause.** [The check for a lag](nodes-without-chain-refuse-all-payments.md) ran once. If no head rose, the call kept the chain's expiry. The resumed ledger refused that, and could not prove a chosen id's absence for it.

**Fix.** Both SDKs repeat the check before they sign, until the ledger resumes ([the rule](../../docs/client-calls.md#a-ledger-that-lags)). No request is signed twice for it, and a chosen id still needs its absence below the final `expiry - 60`.
Its lookup runs during the wait, so a repeat finds its outcome on a stalled ledger.

| option | verdict |
| --- | --- |
| Lower the expiry at the first rise after a stall | An update from before the stall looks like a lag, and the payment would expire on a ledger that has the chain. The lag must last 2 s. |
| Look a chosen id up at height 0, and then wait | Tried. It ignores a majority's absence at a recent height, which permits the signature. |

**Cost.**

- Without a header that admits the expiry, a call signs only when the ledger resumes, or at its timeout. TypeScript's `onSigned` is delayed as much.
- Preparing a request waits too if the client knows an older header. A request that is prepared without any header, or at the timeout, has the chain's expiry, which [a lagging ledger refuses](expiry-chosen-without-header.md) until it catches up.
- After a stall, the first payments on a lagging ledger wait 2 s and an update more.

**Tests.** `LaggingLedgerTest.paymentsThatStartDuringAStallComplete` and `repeatFindsItsOutcomeDuringAStall`; `lagging-ledger.test.ts`.
