# A member that withholds its report after another's disk loss keeps a ledger frozen

**Status:** a limit. It is a cost of [J7's fix](j7-restored-members-late-operator.md).

## How it shows

The simulator's seed 7402775 breaks `FreezesEnd`. Of 3 members, one loses its disk, and a dishonest one sends no report in the freeze that follows. Only one report is
from an intact disk, so the chain waits for the third without a timeout. Nothing is lost. The wait ends with `tarnwell chain declare-lost`.

## Why no safe fix exists

The chain cannot tell that member from an honest one that is cut off, and that holds the last proof of a completed payment. It sees one recovered and one intact report,
with the same head, in this run too:

1. An honest operator proposes a payment. Member 1 prevotes and loses its disk. The copy for member 3 is delayed.
2. Member 2 is dishonest and hides the update. Member 1 catches up with members 2 and 3, and reports without it. So does member 2.
3. Member 3 receives the update. It and member 2 prevote, and the payer gets the certificate.
4. The operator and member 3 stay cut off from the others and the chain.

Any rule that ends the first freeze ends this one, without the payment. In random seeds such a ledger keeps its safety checks and loses its deadlines.

## Failed attempt

The chain applied its timeout if one report was intact and all were consistent, since every member of 3 signs each commit. The freeze of the first run ended,
and the second run broke `Durability`.

## Independent review

The argument holds. The second run gives the chain the same reports, and a timeout loses its payment. Declaring only the withholding member did not end the freeze: the one that lost its disk must be declared too, as the guide says.

## Test

`WithheldReportTest.declarationEndsTheFreezeAfterOneMemberLostItsDiskAndAnotherWithholdsItsReport` shows what is guaranteed. `awaitedReportSavesAPaymentThatBothEarlierReportsOmit` is the second run.
