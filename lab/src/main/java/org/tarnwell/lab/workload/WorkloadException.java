package org.tarnwell.lab.workload;

/** A workload that cannot be run. The message starts with the offending key. */
public final class WorkloadException extends IllegalArgumentException {
  public WorkloadException(String key, String problem) {
    super(key + ": " + problem);
  }
}
