/** Replays a network from public data (docs/audit.md). {@code Auditor} is the entry point. */
package org.tarnwell.cli.audit;
