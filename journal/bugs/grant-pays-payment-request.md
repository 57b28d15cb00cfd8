# A grant's key could pay a payment request

**Found** by a tester who read `WalletKeys.canGranteeSign`; only the clients refused a transfer with `terms`.

**Fix.** In format 5 the ledger rejects it with `NOT_PERMITTED`.

**Test.** `KeySuccessionTest.grantPaysAPaymentRequestOnlyInFormatFour`.
