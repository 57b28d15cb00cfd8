/** The calls, answers and signed facts of the HTTP API (docs/api.md). */
package org.tarnwell.protocol.api;
