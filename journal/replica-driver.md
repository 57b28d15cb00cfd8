# One driver per replica, and proofs before execution

## Problem

Sixteen call sites had to remember `advanceRules`. A view change called back into its session, which re-entered it. Readiness and the leader were
each mirrored in several flags. A message passed four switches with a `default`, and copied the list of sessions on its way.

## Options

| option | outcome |
| --- | --- |
| Every part returns its effects, as in etcd's `Ready` | Not built. Only signatures and the rules' state have an order that matters, and `SigningRules` already returns those. Calls and channels would allocate an effect per message for no invariant. |
| Callers keep invoking the driver | A forgotten call delays a vote, or stores a truncation without its record. |
| **The host's callbacks end with the driver** | Built. `DrivenHost` wraps timers, syncs and signature checks, so no part can forget it. |

Handlers now only change state. `Replica.finishEvent` updates each `Role`, signs, stores, and determines the leader, which calls then read from a
field. Calls and deliveries skip it, since they change neither the log nor the rules. Four listener interfaces are gone.

One trap: a leader that declined to propose, for lack of blocks, would be rescheduled by the driver at once and for ever. Every reason not to
propose must also be a reason not to schedule.

The estimate was 700 to 1,000 fewer lines. It was wrong: the listeners were short, and the split into `MessageRouter`, `LogUpdater`, `Heartbeats` and
`ReplicaParts` costs as much in declarations.

## Proofs before execution

A replica executed updates that were neither its leader's nor proven, when it had been behind for 3 ticks or the epoch had ended. Two limits by peer
rationed the resulting reloads, and a review passed both: 2,500 copies of one fork cost 2,500 reloads, and a replayed fork kept a member behind for
100 blocks.

The exceptions existed because a response might end before the next certificate. It now carries the headers up to that certificate, or up to the
sender's head. So at a certified height, or in an ended epoch, only proven updates execute, and the exceptions and both limits are deleted. The same
scripts cost no reload. A fork that arrives before its certificate still costs one; the replica keeps that proposal, which convicts its signer.

## Without the shared holder

`ReplicaParts` had grown to 26 fields. `Channels`, `LogSync`, `CallHandler` and `ReplicaTimers` now create their own parts and forward the log's changes and the ticks to them, and each class gets the groups that it uses.
Three cycles remain: `EpochSessions` takes a factory, `LogUpdater` creates the `LogSync` that writes through it, and `AppendPolicy` reads that `LogSync`.
