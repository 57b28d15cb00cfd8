/** The entry points of {@code bin/tarnwell} (docs/cli.md), with one package per command group. */
package org.tarnwell.cli;
