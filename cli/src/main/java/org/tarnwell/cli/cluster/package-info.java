/** Creates a network's keys, genesis and directories, and controls its processes. */
package org.tarnwell.cli.cluster;
