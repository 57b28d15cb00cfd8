/** Writes the files of a new network on named hosts. */
package org.tarnwell.cli.genesis;
