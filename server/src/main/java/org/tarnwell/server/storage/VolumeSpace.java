package org.tarnwell.server.storage;

/** The space of one file system. freeBytes is as {@link DiskBudget#measureFreeBytes} returns it. */
public record VolumeSpace(long freeBytes, long sizeBytes) {}
