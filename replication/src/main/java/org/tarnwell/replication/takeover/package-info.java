/** What a replica brings to the chain: accusations, reports and certificates. */
package org.tarnwell.replication.takeover;
