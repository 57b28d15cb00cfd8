/** The wallet and receipt commands, on top of the Java SDK. */
package org.tarnwell.cli.wallet;
