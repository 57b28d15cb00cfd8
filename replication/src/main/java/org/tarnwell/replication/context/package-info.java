/**
 * What the replicas of one node share: its identity, its effects and the leaders of all ledgers.
 */
package org.tarnwell.replication.context;
