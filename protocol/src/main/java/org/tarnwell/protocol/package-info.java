/** Records, limits and verification rules that all other modules share (docs/schema.md). */
package org.tarnwell.protocol;
