/**
 * What the replicas of one node share: its identity, its effects and the leaders of all ledgers.
 */
@NullMarked
package org.tarnwell.replication.context;

import org.jspecify.annotations.NullMarked;
