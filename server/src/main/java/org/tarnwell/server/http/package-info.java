/** The HTTP listener, with its routing, limits and error documents. */
package org.tarnwell.server.http;
