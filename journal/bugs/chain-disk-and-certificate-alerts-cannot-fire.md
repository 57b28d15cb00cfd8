# The disk and certificate alerts could not fire for the chain

**Status:** fixed.

**Found by** a reviewer of the code, and shown by an independent tester of the operator's tools. `TarnwellDiskNearlyFull` and `TarnwellCertificateExpiry` read metrics that only nodes exported.

**Fix.** The disk gauges moved to `MetricsPage`, which both processes use, and the chain exports `tarnwell_node_problem{kind="certificate_expiry"}`. The rules' expressions are unchanged.

**Test.** `NodeServerTest.servesHttpsAndReportsACertificateNearItsExpiry` scrapes a node and a chain with a certificate that expires in 5 days. The tester's script passes. No cost.
