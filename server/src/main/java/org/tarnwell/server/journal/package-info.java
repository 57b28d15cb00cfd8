/** The chain's write-ahead journal, in which a block becomes final (docs/chain-journal.md). */
package org.tarnwell.server.journal;
