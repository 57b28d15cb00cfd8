# After a fee decrease, a ledger without the chain rejected every payment

**Found by** a tester's script `fee-decrease-rejects-payments`. It has the cause, the fix and the tests of [idle-client-signs-old-fee](idle-client-signs-old-fee.md).
