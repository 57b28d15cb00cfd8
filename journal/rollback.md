# Rolling back by reloading a snapshot

## Problem

Replicas execute updates before they are saved. Some must be undone: those beyond a takeover's base, those of a cancelled
epoch, and a half-executed invalid update.

## Options

| option | cost on each update | cost of a rollback |
| --- | --- | --- |
| Execute only saved updates | Not possible: a vote attests to the result of execution | none |
| An undo log per unsaved update | A copy of every changed wallet, channel and tree node, and a second code path for each kind of change | small |
| Persistent data structures | Allocation on every change, and no flat arrays | none |
| **Truncate the log, reload the snapshot, replay** | none | as a restart of that replica |

The last was chosen. A rollback happens about once per takeover, which takes a block or more anyway, while updates are
executed six times per transfer and side. It also reuses the restart path, which every crash test exercises. A snapshot is
stored only when its header is saved, so no rollback within the fault model reaches below it.

## Cost

The node's thread pauses for the reload, and its other ledgers with it. The pause is proportional to the size of the
state. An operator can force one with an invalid update, at the price of its stake. The choice is reasoned, not
benchmarked.
