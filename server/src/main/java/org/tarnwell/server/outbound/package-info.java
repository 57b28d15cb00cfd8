/** HTTP requests to servers outside the network: etcd, and the receiver of a gateway's webhooks. */
package org.tarnwell.server.outbound;
