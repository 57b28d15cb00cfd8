# The cascade after a mass failure

## Problem

On [487 machines](where-the-time-goes.md), 35 operators vanished. 23 ledgers had lost a minority, but 59 froze. 162 ledgers needed the witnesses, one-core machines saturated, and the handovers took 98 to 168 s.
