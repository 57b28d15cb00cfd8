/** The commands that administer one operator (docs/operating.md). */
package org.tarnwell.cli.operator;
