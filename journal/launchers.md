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
