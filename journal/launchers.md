# Launchers and the build directory

## Problem

`bin/tarnwell` must run current code in a checkout, start quickly, leave a running cluster alone when it rebuilds, and
work in a copied tree that has no Maven repository.

| decision | rejected alternative | reason |
| --- | --- | --- |
| Compare a checksum of the sources | Compare modification times | A copy resets the times and would start a build where none can succeed. Deleting a source changes no file's time. |
| Run from `build/snapshots/DIGEST`, hard-linked to `build/lib` | Overwrite or rename the jars in place | A JVM opens jars lazily, and a test restarts nodes with its own class path, so versions would mix. |
| Separate Maven output for the launcher and for `-Pchecks` | One `target` directory | Cluster tests call the launcher during a Maven build, and up-to-date classes would skip static analysis. |
| Extract native libraries at build time | Let each library extract itself | RocksDB's copy is 17 MB per process and outlives a killed one. Sharing cut proportional memory from 110 to 94 MiB per JVM in an 8-JVM test. |

A rebuild took 8 to 13 s on a shared 32-core machine when only the protocol module had code.

The first version unpacked every jar with `linux` in its name, and shipped libraries for four other architectures.

## The key of an AOT cache

JDK 25.0.3 runs a cached class after its jar was replaced, and the key covered one jar's inode and time. It is now a checksum of every jar
and of the JDK's `release` file, which also survives a copy. Later JDKs compare modification times, so the launcher sets a fixed one;
that was not tested. One shell function records both caches. The node's is in [node-jvm.md](node-jvm.md).

## Start-up of a command

`wallet pay` on a busy 32-core machine, two or three runs each:

| option | seconds | cost |
| --- | --- | --- |
| as shipped | 1.5 to 2.2 | |
| the cryptography provider's jar without its signature | 1.6 to 1.7, against 2.1 to 2.2 | repackages a vendor's signed jar |
| that and an AOT cache | 1.2, against 2.1 to 2.2 | 7.5 s per build, and a running network to train on |
| `-XX:+AutoCreateSharedArchive` | 1.2 to 1.4, against 1.5 to 1.8 | the first command takes 3.3 s |

None was kept at first, because the two caches delayed the first use. The cache is now recorded in the background by the
first command, from a run that needs no network, so nothing waits for it.

The steps below were measured one after another on a shared 32-core machine whose load varied from 2 to 30, so only the
rows marked as alternated compare strictly. The released build took 1.37 to 1.72 s at a load of 4.

| step | `wallet pay`, s | finding |
| --- | --- | --- |
| Cache trained on a real payment, provider's jar unsigned | 0.65 to 0.83 | Needs a running network. 0.27 s went to the argument parser and 0.14 s to TLS, which plain HTTP never uses. |
| Cache trained offline, TLS on first use, only the named subcommand built | 0.77 to 0.98 | The parser's classes are of version 49, which the cache skips. |
| Cryptography, JSON and codecs initialized on other threads; huge pages | 0.48 to 0.70 | Alternated, with one core visible: median 0.77 against 0.60. Without huge pages: 0.65. |
| Stack maps added to the parser at build time | not timed alone | Raising the class version was not enough: the class file API copies unchanged methods without stack maps. |
| Loading all of the command's classes in the training run | reverted | It linked the certificate library, whose signed jars were then verified at every start. |
| 2 compiler threads in place of 12 | median 0.60 against 0.75, alternated | |
| No replay of the training run's compilations | median 0.54 against 0.60, alternated | |

Turning off bytecode verification gained nothing. What remains is code that the JVM generates at run time and cannot cache:
the proxies of the parser's annotations, the record codecs and their method handles. `benchmarks/commands.sh` repeats the
measurement.
