/** The administrative listeners of the node and the chain, and how a local command finds them. */
package org.tarnwell.server.admin;
