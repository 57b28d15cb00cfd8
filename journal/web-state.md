# What the web page stores, and what it asks the ledger

## Problem

A trial of release 0.2.0 in Chromium found 19 faults, and six could cost money. They had three causes.

- **State in one tab's memory.** A second tab showed no payment in flight, so the bill was paid again. A reload stopped a batch.
- **Only failures were stored.** After a reload "Not paid" was the newest word on a bill that a second attempt had paid.
- **Key files that were ahead of the ledger.** A failed rotation finished silently at the next unlock and voided a backup, and a
  recovery key created offline had a file that never worked.

## Decisions

The options were reasoned through, and only the chosen ones were built. Each has a browser test.

| question | option | verdict |
| --- | --- | --- |
| Which tab finishes a payment | One elected tab, by Web Locks | The API is missing over plain HTTP, and a frozen tab keeps its lock. |
| | Every unlocked tab resends what `localStorage` holds | Chosen. The id makes that safe, and it costs one duplicate submission per tab. |
| Completed payments | Forget them, since the history has them | The fault above |
| | Keep the last 10 finished ones, and drop the oldest first | Chosen. A failure cannot outlast its successful repeat. They are unencrypted, so removing the key removes them. |
| A batch across a reload | Store its name, and ask for the file again | Needs no space, but stops paying until someone returns. |
| | Store its rows | Chosen. A batch that does not fit is refused before its first row. |
| Whether a payment is refunded | A note in the browser | Wrong in every other browser, and after a refund by the command line |
| | Read the credit's refund slots | Chosen. The absence queries of one page of history share one call per member. |
| The id of a partial refund | Random | Two tabs would refund one returned item twice. |
| | The amount refunded when the form opened | Chosen. Two forms that saw the same state are one refund. |
| A recovery key's file | Download it, then tell the ledger | A failure leaves a file that looks real. |
| | Store it, tell the ledger, then offer it | Chosen. It cannot be replaced, so it must be stored before the ledger knows it. |
| A rotated key's file | The same | The user's backup would be void before the new one exists. |
| | Check the connection, download it, and show "pending" until the user finishes | Chosen |

A rotation is safe only if nobody else holds the recovery key. The ledger shows that key but not its holder, so the page counts
it as the user's only if this browser created it or was shown its file.

The explorer colored each operator by its ledger's health. After a failover the dead operator's ledger is `serving`, because
all its members vote, and the ledgers where it was a member are `degraded`. So the dead one was green and five live ones orange.
A circle now shows its own node.

## The TypeScript SDK against the Java SDK's findings

| finding in Java | in TypeScript | fix |
| --- | --- | --- |
| An id is signed before its absence is proven | The order was right. But a request that `onSigned` vetoed, or a prepared one, still shared a Merkle root with sent ones, and `payRequest` used that veto for expired requests. | Such a request is signed alone. |
| A refuted certificate sets the clock | Only confirmed headers did, but those of any ledger, and without a bound. | One clock per ledger, bounded by the newest chain fact |
| A host's clock decides a status | In `payRequest`, in the history search of `waitForPayment`, and in the payment form | The ledger enforces requests. The search is deleted. |
| A stranger's credit answers a lookup by id | In `getStatus` and `refundPayment` | Both need the payer. |

The absence of a request's payment must be proven one chain height above the point where the wallet's stream starts. At a lower
height, a majority that has not yet learned of a commit would deny a payment that the stream has already passed.
