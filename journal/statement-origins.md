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
- The payer's `request` rests on its own reserved ids, so that a statement needs no other ledger. One in 65,536 rows that 0.3.0 sent in a batch named by a UUID has the form of a first attempt, and gets a request that does not exist.
- A client that pays a request under another id than an attempt's breaks the client rules, and its credit gets no `request`.
- Two credits with one payer, id and time, which only a dishonest source can send, both get the request.

## Earnings

| option | result |
| --- | --- |
| A counter on the node | A lost disk or a snapshot loses it, and a former operator has no replica. |
| Sum the wallet's `FEE` entries | There is one per update, and `operator status` lacks the account's key. |
| A sum per operator in the state | Chosen. It joins the leaf that `GetTotals` already proves, at 12 bytes per operator of the ledger. Fees before format 4 are not in it, and anyone can read it. |

`operator status` asks each ledger that has had a second epoch, which is one call where the chain would need a query per epoch. It reads the epochs only of a ledger that does not answer.

**Tests.** `AccountingIT`, `StatementVectorsTest`, `MigrationIT`, `FeeChangeTest`, `lost-entries.test.ts` and `wallet-history.ts`.
