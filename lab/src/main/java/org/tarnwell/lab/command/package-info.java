/** The commands that run workloads on real processes (docs/lab.md). */
package org.tarnwell.lab.command;
