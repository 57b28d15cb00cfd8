/** Backups of a node's or the chain's directory, and their restoration. */
package org.tarnwell.cli.backup;
