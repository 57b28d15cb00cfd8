/**
 * The layout of a ledger's log, indexes and snapshot in a {@code Store} (journal/storage.md).
 * Nothing here syncs; the callers decide when.
 */
package org.tarnwell.replication.storage;
