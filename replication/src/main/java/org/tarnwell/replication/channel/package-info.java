/** The delivery of committed channel messages between ledgers. */
@NullMarked
package org.tarnwell.replication.channel;

import org.jspecify.annotations.NullMarked;
