package org.tarnwell.protocol.update;

import java.util.List;

/** An update and the results of executing it. */
public record ExecutedUpdate(Update update, List<Result> results) {}
