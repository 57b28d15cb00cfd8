/** The canonical binary and JSON forms of records (docs/encoding.md). */
package org.tarnwell.protocol.encoding;
