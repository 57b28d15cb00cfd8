/** The messages between nodes. */
package org.tarnwell.replication.message;
