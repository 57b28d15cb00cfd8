# Repeating a command without paying twice

## Problem

A command line is a new process for every attempt. Members forget a request id at its expiry, so if a retry signs the same
id with a later expiry, a dishonest operator can apply both signatures. An import has the same problem 100,000 times.

## Payments

| option | result |
| --- | --- |
| Sign anew and rely on the node's index | Safe only with an honest operator. |
| Scan the verified history, then sign anew | Misses a first signature that the operator holds back and applies later. |
| Derive the expiry from the id or from a window of heights | A retry in the next window still yields a second live signature. |
| Store the signed bytes beside the key, look the id up, resend; replace them only after a proof of expiry | Chosen. |

The file is stored before the lookup. In the other order, a concurrent command could finish and delete its file between
the lookup and the store, and a second signature would be sent. The remaining gap is a retry from another machine within
the expiry window.

Format 2 closed that gap with the members' signed statements of absence, and the mechanism moved into the SDK.

## Batches

[batch-identity.md](batch-identity.md) replaced this design.

The SDK derives each row's id from a batch id, the recipient and the row's rank among that recipient's rows. The command
must therefore find the same batch id on a repeat, without the user having chosen one.

| source of the batch id | fails when |
| --- | --- |
| Random, kept in the result file | The result file is lost, or the repeat runs on another machine: every row is paid again. |
| The file's bytes | One address is corrected after a partial run, or a spreadsheet saves the file again: every row is paid again. |
| The file's name or path | The file was downloaded twice as `payroll (1).csv`. |
| The result file if it exists, else the sorted rows | Chosen. It pays twice only if the rows are edited and the result file is lost. |

The price is that an identical payroll next month pays nothing until it gets an `--id`; the command says so. Generated
variants of a sample showed one more way to get a new id: a memo whose accents an editor had decomposed. Memos are now NFC.

`KEY,1,250` under a header of three columns is either 1 with a note or 1,250. The reader refuses it unless the next cell is
quoted, or the whole column is numeric and some row cannot be read as one number. That also refuses a real amount of 30 with
the memo 007 in a mixed column, which is accepted as the cheaper error. The earlier reader missed this because it counted
cells, and its tests had two columns only.

## Import

The ledger enrolls a wallet at most once, so a repeat is safe without local state. The command must still know what is
left, to check the funds before it applies anything and to notice a row whose balance was edited.

| option | result |
| --- | --- |
| A progress file | Lost with the disk, and wrong after a timeout. |
| Read the operator's history | It has a fee entry per update, so the cost grows with the ledger's age. |
| Derive each id from the customer's key, and look it up | Chosen: one call per row. A rejection consumes an id, so the derivation includes an attempt number. |

Measured with 100,000 rows, 8 operators and a quorum of 5, on a shared 32-core machine under other load, one run each:

| run | seconds |
| --- | --- |
| first import | 13 (load average 40), 20 (load average 73) |
| repeat, node caches 1 stored update | over 100, aborted |
| repeat, node caches 8 | 10 |

The guess that a lookup is cheap was wrong. A proof for an old result decodes and hashes its whole update, and concurrent
lookups alternate among neighboring updates, so a cache of one missed almost every time.

## Spreadsheet exports

Of 62 generated variants of one file, 45 gave the clean result, 17 were refused with line and cause, and none was misread.
`9900.0`, `9,900` and `9.900E+03` stay refused: the first suggests major units, the second depends on the locale, and the
third may have been rounded.
