/**
 * What the node and chain processes share: the core loop, logging, configuration files and
 * shutdown.
 */
package org.tarnwell.server.runtime;
