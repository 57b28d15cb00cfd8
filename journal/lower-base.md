# Resuming a ledger below a lost base

A freeze never ends below a certificate on the chain. When every copy of that update was lost, the ledger [stalled for good](bugs/lost-debit-stalls-ledger.md). `DeclareBase` lets the administrator go lower.
Format 5 has replaced the choice under "Which update" by [the members' selection](declared-base-selection.md).
The first entry has the repair of the channels. This one has the chain's side and the command.

## Which update

| Option | Result |
| --- | --- |
| The highest certificate that any node shows | A node can show a certificate without holding its state. The ledger would stall again |
| The administrator names a height | It cannot know which one the members hold |
| The members' head, without a proof | It may be an abandoned proposal. Its messages would differ from those that a peer processed, and no repair could continue that channel |
| The highest certified update of a majority of the members | Built first. Old logs keep one certificate per 32 updates, so in a test it voided the updates 3 to 8, which all members held |
| That, or their common head if any node proves it | The proof needs only headers and a later certificate, which a damaged store usually still has. The same test resumed at 8, until a redraw seated two newcomers. They cannot fetch uncertified updates, so it voided 3 to 8 again, which three nodes held |
| **That, or the highest head of any participant that any node proves** | The test resumes at 8 with any members. A liar can claim such a head and not serve it. That costs another declaration without it, and the command names the holders |

Members fetch every certified update that a holder serves, so a minority cannot choose a lower base. An update that no remaining certificate covers is still voided, although a node may hold it.

Every other participant since that update can stop the command, by silence or by claiming more. Claims are not verified: the administrator can override one with `--without`, but cannot undo a declaration.

## One command or two

`declare-lost` could have chosen the step. But it declares an operator's *data* lost only while its report of that loss is on the chain, and otherwise the operator itself. Repeating the command for the second step would cost the restored members their ledgers and seats.
The second step may also have no operator to name, or one that should keep its ledger. So it is a command of its own, which `chain status` names when it applies.

## Void epochs

| Option | Result |
| --- | --- |
| Mark them `CANCELLED` | A returning holder would roll back one update at a time, and reload its state for each |
| Lower only their ends, as the prototype did | An epoch would end before its start |
| **Make them empty: start and end are the base** | Every reader already handles empty epochs, also the released SDKs |

`endedAt` stays, or a retired epoch's keys could certify withdrawals again. The last freeze's reports are dropped, because their hashes count from the former start and could convict an honest member.
An archived epoch is read back into memory and changes there. A direct write would precede its snapshot, and the block's replay after a crash would see its own result.

A client could accept an outcome at exactly the former end of a cached epoch, since that needs no confirmation. No new field tells it of a declaration: an end above a later epoch's start shows it.

## Paid withdrawals

The chain keeps only their hashes, so the command reads the blocks since the base, and the chain gains no state. The declaration names the vault's `withdrawn` counter, so a payout during the search invalidates it.
It skips what an earlier declaration listed, because the ledger books that event again.

An approved payout names no update. Its chain height and time place it, and if both equal the base's, the counter does.

The list is exempt from the size limit of a transaction, and holds at most 8,192 entries. Parts after the declaration would let a wallet spend before its debit, and a crash of the chain could lose them.
So a longer list lowers the base in steps, to the certificates that came with those withdrawals. Nobody holds these bases, so the ledger keeps waiting, and each step is complete by itself.

## Found on the way

A base for which the chain ignored the report of a declared withholder counted as `ALL_REPORTS` if every member had reported. The ledger would then not have held its channels. It now counts as declared.

## Tests

`DeclaredBaseTest` and `ChainPropertyTest` for the chain, `LoweredBaseTest` in the simulator, `LoweredEpochTest` and `lowered-epoch.test.ts` for the caches, and `DeclareBaseIT` on real processes.
