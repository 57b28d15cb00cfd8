package org.tarnwell.server.http;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.*;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.tarnwell.server.runtime.LatencyHistogram;
import org.tarnwell.server.runtime.Sockets;
import org.tarnwell.server.storage.RocksStore;
import org.tarnwell.server.storage.VolumeSpace;

/** Collects the samples of one scrape. Labels are alternating names and values. */
public final class MetricsPage {
  private static final String PREFIX = "tarnwell_";

  private final Map<String, GaugeSnapshot.Builder> gauges = new HashMap<>();
  private final Map<String, CounterSnapshot.Builder> counters = new HashMap<>();
  private final Map<String, HistogramSnapshot.Builder> histograms = new HashMap<>();

  /** Starts with the samples that the node and the chain have in common. */
  public MetricsPage(HttpListener listener, RocksStore store, Path dataDirectory) {
    this(store, dataDirectory);
    addListener(listener);
  }

  /** Omits the samples of {@link #addListener}, for a listener on another loop. */
  public MetricsPage(RocksStore store, Path dataDirectory) {
    Runtime runtime = Runtime.getRuntime();
    addGauge("heap_used_bytes", "Java heap in use", runtime.totalMemory() - runtime.freeMemory());
    addGauge(
        "socket_buffer_bytes",
        "Native memory held for socket buffers",
        Sockets.ALLOCATOR.metric().usedDirectMemory());
    addGauge("store_table_bytes", "Size of the store's table files", store.getTableBytes());
    addGauge(
        "store_memory_bytes",
        "Native memory of the write buffers and the cache",
        store.getMemoryBytes());
    addHistogram(
        "sync_duration_seconds", "Time to write and sync one batch", store.getSyncLatency());
    addGauge(
        "disk_free_bytes",
        "Usable space of the data directory's file system",
        dataDirectory.toFile().getUsableSpace());
    addGauge(
        "disk_size_bytes",
        "Size of the data directory's file system",
        dataDirectory.toFile().getTotalSpace());
    VolumeSpace archive = store.findArchiveSpace();
    addGauge(
        "archive_disk_free_bytes",
        "Usable space of the archive's file system",
        archive == null ? dataDirectory.toFile().getUsableSpace() : archive.freeBytes());
    addGauge(
        "archive_disk_size_bytes",
        "Size of the archive's file system",
        archive == null ? dataDirectory.toFile().getTotalSpace() : archive.sizeBytes());
  }

  public void addListener(HttpListener listener) {
    addGauge("http_connections", "Open API connections", listener.getConnectionCount());
    listener
        .getResponseCounts()
        .forEach(
            (status, count) ->
                addCounter("http_responses", "API responses", count, "status", status.toString()));
  }

  public void addProblem(String kind, boolean isPresent) {
    addGauge(
        "node_problem",
        "1 while the process has a problem of this kind",
        isPresent ? 1 : 0,
        "kind",
        kind);
  }

  public void addGauge(String name, String help, long value, String... labels) {
    addFloatGauge(name, help, (double) value, labels);
  }

  public void addFloatGauge(String name, String help, double value, String... labels) {
    gauges
        .computeIfAbsent(name, _ -> GaugeSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            GaugeSnapshot.GaugeDataPointSnapshot.builder()
                .value(value)
                .labels(Labels.of(labels))
                .build());
  }

  /** The exposed name ends in _total. */
  public void addCounter(String name, String help, long value, String... labels) {
    counters
        .computeIfAbsent(name, _ -> CounterSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            CounterSnapshot.CounterDataPointSnapshot.builder()
                .value((double) value)
                .labels(Labels.of(labels))
                .build());
  }

  public void addHistogram(String name, String help, LatencyHistogram histogram, String... labels) {
    histograms
        .computeIfAbsent(name, _ -> HistogramSnapshot.builder().name(PREFIX + name).help(help))
        .dataPoint(
            HistogramSnapshot.HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(
                    ClassicHistogramBuckets.of(
                        histogram.getUpperBoundsSeconds(), histogram.getCounts()))
                .sum(histogram.getSumSeconds())
                .labels(Labels.of(labels))
                .build());
  }

  public void respondTo(Exchange exchange) {
    List<MetricSnapshot> snapshots = new ArrayList<>();
    gauges.values().forEach(builder -> snapshots.add(builder.build()));
    counters.values().forEach(builder -> snapshots.add(builder.build()));
    histograms.values().forEach(builder -> snapshots.add(builder.build()));
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try {
      PrometheusTextFormatWriter.create().write(output, new MetricSnapshots(snapshots));
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
    exchange.respondBytes(200, PrometheusTextFormatWriter.CONTENT_TYPE, output.toByteArray());
  }
}
