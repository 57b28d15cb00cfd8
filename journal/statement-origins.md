# A statement's origins, and an operator's earnings

**Problem.** An accountant could not match a history to what the commands had printed. A request's payment has an attempt's id, a refund a derived one,
and a batch's row a hash of the batch's name. Entries keep their encoding for released SDKs, so they can gain no field. No option below was timed; the counts are by design.

## The batch of a row

| option | result |
| --- | --- |
| Derive it from the row's id | The hash does not invert, and all named batches share one prefix. |
| Log the wallet's batch names, and read each batch's parts | Every statement would cost a lookup per part of the wallet's whole history. |
| Store the name in the `MultiTransfer`, and ask `GetRowOutcomes` for each debit | Rows have versions 7 and 8, as ordinary payments do. "No batch" has no proof, so each ordinary debit would cost a majority's linearizable `NOT_FOUND`. |
| The same, and start a row's salt with 40 zero bits | Chosen. The salt proves "no batch" for 255 of 256 other debits, and one lookup names up to 256 rows. Such a salt keeps 88 random bits. |

A row has both the batch's UUID and its name. The first version had only the name, until the cluster test showed that `pay-batch` prints the UUID.

The node needs no new index: it finds the row's debit, and reads on to the `RowOutcomes`, at most 512 results.

`wallet history` and the page's export are unchanged. New columns or balance rows would break a program that sums them, so the statement is a command of its own.
A boundary's balance comes from the entry after it, and not the one before, because a genesis wallet has a balance before its first entry.

Limits:

- A row of an earlier release has no stored name.
- A client that pays a request under another id than an attempt's breaks the client rules, and its credit gets no `request`.

## Review

A model that wrote none of it attacked the statements on real processes.

| fault | fix |
| --- | --- |
| **A payer could make any payee's statement fail for good.** It pays a request, which anyone can create, and then sends a refund's memo that names the request's lookup id. Nodes answer that id with the `RequestPayment`, which never verified as an outcome. | A lookup accepts both kinds of result. The page's history no longer waits a whole timeout for such a memo. |
| One in 65,536 rows that were sent as plain transfers, in a batch named by a UUID, showed the payer a request that does not exist. | The recipient's ledger must prove a first attempt. |
| Two credits with one payer, id and time both got the request. | The entry must have the hash of the credit directly before the `RequestPayment`, which costs a second lookup. If a dishonest source has used the id earlier, no credit gets the request, as its status is a conflict. |
| After a permanent gap, a node answered `UNAVAILABLE` for the batch of a later plain debit. One in 256 has the mark, so any longer statement failed. | The debit's own update decides, and the answer is `NOT_FOUND`. |
| Earnings did not say that they start at the upgrade. | The text and the JSON do. |

No proof of a first attempt is on the payer's ledger. A mark in the salt would miss all of format 3 and every redacted debit. The batch's claims share the row's first 48 bits, but their ids need the whole UUID.
So the payer's statement now depends on the ledgers whose requests it has paid, as a receipt does. It fails without them, because a field that is omitted after a timeout would be a silent error.
A refusal for `UNKNOWN_RECIPIENT` or `NO_HEADROOM` proves no terms, so such a debit has its request only after a second attempt.

On a ledger with a permanent gap, no id can be proven absent. So a credit that imitates a refund or an attempt still fails its period's statement there, and `wallet history` remains.

Without a fault: holds, splits and payments to oneself; formulas in `batch_name`; `GetRowOutcomes` with a payee's or a grant's key; statements and earnings after a declared base; and 1,000 credits that imitate refunds and attempts (3 s).
With 400 ledgers and no node running, `operator status` took 7.5 s. Hundreds of ledgers with a second epoch were not tried: each 64 silent ones add 5 s.

The review also covered the certificate's reload, which took a chain that was cut between two certificates. A renewed chain must now reach the former chain's authority, one that the JVM trusts, or a root in the file.
The API and admin listeners both followed certbot's swap of symbolic links.

## Earnings

| option | result |
| --- | --- |
| A counter on the node | A lost disk or a snapshot loses it, and a former operator has no replica. |
| Sum the wallet's `FEE` entries | There is one per update, and `operator status` lacks the account's key. |
| A sum per operator in the state | Chosen. It joins the leaf that `GetTotals` already proves, at 12 bytes per operator of the ledger. Fees before format 4 are not in it, and anyone can read it. |

`operator status` asks each ledger that has had a second epoch, which is one call where the chain would need a query per epoch. It reads the epochs only of a ledger that does not answer.

**Tests.** `AccountingIT`, `StatementVectorsTest`, `MigrationIT`, `FeeChangeTest`, `lost-entries.test.ts` and `wallet-history.ts`.
