package org.tarnwell.server.http;

/** The body of a successful {@code /health} or {@code /ready} response. */
public record Liveness(long chainHeight) {}
