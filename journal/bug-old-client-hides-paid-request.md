# While a ledger could not commit, Java clients of 0.3.0 reported a paid request as `unknown`

**Status:** fixed.

**Found by** an independent tester of the clients, on real processes.

**How it showed.** A request was paid, and one member of three was killed. `wallet status --id` of 0.3.0 exited with 4 at current nodes, and with 0 at nodes of 0.3.0. Nothing was lost.

**Cause.** That client first awaits the leader's `not_found` for the request's id, and as a payer for its lookup id too. A node [gave that answer only after a commit](bug-stale-nodes-deny-completed-payment.md).

**Fix.** `PaidRequestLookups` gives it without a commit if all of these hold:

- The call is an unescalated `get_outcome` in a binary batch, with a read grant, and has waited for a second.
- Its id is that of a payment request, or the lookup id.
- The node holds the proof that this wallet has tried to pay that request to another wallet, or was paid for it under another id.

The answer can be stale only if the wallet has also signed a plain payment under the request's id or its attempt's. No client depends on it: a leader may lie, so clients of both releases
then ask the members, and count only escalated denials towards a majority. The routes that a program reads without verifying are unchanged. The tester's script passes.

**Rejected.** A denial that is never stale. A leader with a dead member and no chain sees the same as one that was cut off and replaced, and whose successor has committed such a plain payment.

**Test.** `PaidRequestLookupIT` timed out without the fix. It also checks that an unpaid request, and a JSON call, get no such answer.

**Cost.** That status takes one second more for the recipient, and two for the payer. A program of 0.3.0 that selects `WireFormat.JSON`, which its docs do not mention, still waits.
