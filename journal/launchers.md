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

## Start-up of a command

`wallet pay` on a busy 32-core machine, two or three runs each:

| option | seconds | cost |
| --- | --- | --- |
| as shipped | 1.5 to 2.2 | |
| the cryptography provider's jar without its signature | 1.6 to 1.7, against 2.1 to 2.2 | repackages a vendor's signed jar |
| that and an AOT cache | 1.2, against 2.1 to 2.2 | 7.5 s per build, and a running network to train on |
| `-XX:+AutoCreateSharedArchive` | 1.2 to 1.4, against 1.5 to 1.8 | the first command takes 3.3 s |

None was kept: each saves a few tenths of a second, and the two caches delay the first use, which matters most.
