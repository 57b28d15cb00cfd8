/** Configures and assembles the node and chain processes (docs/configuration.md). */
package org.tarnwell.server;
