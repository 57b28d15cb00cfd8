/** Options, output and chain queries that several commands share. */
package org.tarnwell.cli.common;
