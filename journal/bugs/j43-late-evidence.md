# Evidence that arrives after the stake's return forfeits nothing (J43)

**Status:** a limit.

**How it shows.** The chain's own list of limits named it. An operator equivocates and resigns, and its stake returns 30 blocks after the handover. Evidence that arrives later convicts it, and it keeps the money.

**Why it stays.** A stake that ever returns has a last block for evidence. Honest nodes submit evidence as soon as they hold it, and no deadline expires while it is queued. A fork that no honest member saw
has no certificate, so it moved no money. Burning the account's balance instead fails as soon as the cheater moves it.

**Independent review.** The argument holds. A stake that returns in finite time has a last block for evidence.

**Test.** `LateEvidenceTest` shows what is guaranteed.
