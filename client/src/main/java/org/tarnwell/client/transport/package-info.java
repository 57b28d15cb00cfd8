/** The HTTP exchange that the SDK needs, and its default implementation. */
package org.tarnwell.client.transport;
