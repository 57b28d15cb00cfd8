/** The scripted payment and takeover of {@code tarnwell demo}. */
package org.tarnwell.cli.demo;
