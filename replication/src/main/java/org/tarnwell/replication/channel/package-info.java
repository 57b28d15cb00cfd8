/** The delivery of committed channel messages between ledgers. */
package org.tarnwell.replication.channel;
