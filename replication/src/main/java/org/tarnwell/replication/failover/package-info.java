/** Moving the lead of an epoch from one participant to another, without the chain. */
package org.tarnwell.replication.failover;
