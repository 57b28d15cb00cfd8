/** The configuration files of the node and the chain (docs/configuration.md). */
package org.tarnwell.server.config;
