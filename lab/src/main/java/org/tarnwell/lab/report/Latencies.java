package org.tarnwell.lab.report;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Base64;
import java.util.stream.Stream;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;

/** A latency distribution in which some samples may be infinite. Not thread-safe. */
public final class Latencies {
  /** The stored form: a compressed HdrHistogram of microseconds. */
  public record Encoded(String histogram, long infiniteCount) {}

  private final Histogram histogram;
  private long infiniteCount;

  public Latencies(int significantDigits) {
    histogram = new Histogram(significantDigits);
  }

  private Latencies(Histogram histogram, long infiniteCount) {
    this.histogram = histogram;
    this.infiniteCount = infiniteCount;
    histogram.setAutoResize(true);
  }

  /** Returns the union of at least one stored distribution, at the precision of the first. */
  public static Latencies mergeAll(Stream<Encoded> parts) {
    return parts
        .map(Latencies::decodeLatencies)
        .reduce(
            (sum, part) -> {
              sum.histogram.add(part.histogram);
              sum.infiniteCount += part.infiniteCount;
              return sum;
            })
        .orElseThrow();
  }

  private static Latencies decodeLatencies(Encoded encoded) {
    try {
      ByteBuffer bytes = ByteBuffer.wrap(Base64.getDecoder().decode(encoded.histogram()));
      return new Latencies(
          Histogram.decodeFromCompressedByteBuffer(bytes, 0), encoded.infiniteCount());
    } catch (DataFormatException exception) {
      throw new IllegalArgumentException("invalid histogram in a shard report", exception);
    }
  }

  public Encoded encodeLatencies() {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    int length = histogram.encodeIntoCompressedByteBuffer(bytes);
    return new Encoded(
        Base64.getEncoder().encodeToString(Arrays.copyOf(bytes.array(), length)), infiniteCount);
  }

  /** A negative latencyUs stands for an operation that never succeeded. */
  public void addSample(long latencyUs) {
    if (latencyUs < 0) {
      infiniteCount++;
    } else {
      histogram.recordValue(latencyUs);
    }
  }

  public long getCount() {
    return histogram.getTotalCount() + infiniteCount;
  }

  public double getFiniteFraction() {
    return getCount() == 0 ? 1 : (double) histogram.getTotalCount() / getCount();
  }

  /** Returns an upper bound of the quantile, null if it is infinite, or 0 without samples. */
  public @Nullable Double getQuantileMs(double quantile) {
    long rank = (long) Math.ceil(quantile * getCount() - 1e-9);
    if (rank > histogram.getTotalCount()) {
      return null;
    }
    return rank == 0
        ? 0
        : histogram.getValueAtPercentile(100 * (rank - 0.5) / histogram.getTotalCount()) / 1000.0;
  }
}
