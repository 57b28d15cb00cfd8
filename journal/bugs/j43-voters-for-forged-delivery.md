# Members that vote for a forged delivery are not convicted (J43)

**Status:** open. It is a cost of the design.

**How it shows.** The design of [delivery tags](../delivery-macs.md) found it. An operator proposes a delivery with an invalid signature, and two accomplices vote for it. It never commits, and only the operator is convicted.

**Why it stays.** An honest member accepts a signature by its signer's tag, and a dishonest signer can tag an invalid one. Tags are MACs, so nobody else can check whether a voter had one.
Convicting the voters when most signatures are invalid would let a captured source and a dishonest leader burn the stakes of honest members. Without tags, every member checks every signature of every delivery.

**Test.** `UnpenalizedFaultTest.votersForAForgedDeliveryAreConvicted` is marked as expected to fail.
