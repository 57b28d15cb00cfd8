/** The durable store on RocksDB, and the data directory's files. */
package org.tarnwell.server.storage;
