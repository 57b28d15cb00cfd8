# A redraw makes false accusers a majority (J20)

**Status:** a limit. It needs a quorum without an honest majority.

**How it shows.** The black-box checker's seed 606 found it. One member of three accuses the operator falsely. Another member resigns, and the chain draws a second false accuser for its seat. The two depose the operator.

**Why it stays.** The chain cannot tell who will lie, and any quorum that it draws has a dishonest majority with [some probability](../../docs/protocol.md#fault-model). That majority can also certify anything.
Refusing the accusations of a new quorum only delays it. The operator redeems its stake, which redraws the whole quorum.

**Independent review.** The argument holds. It takes a quorum without an honest majority, which the brief excludes.

**Test.** `HonestOperatorPenaltyTest.operatorRedeemsItsStakeAfterARedrawMakesFalseAccusersAMajority` shows what is guaranteed.
