/** {@code tarnwell gateway}: the Java SDK as plain JSON over HTTP, and the feed as webhooks. */
package org.tarnwell.cli.gateway;
