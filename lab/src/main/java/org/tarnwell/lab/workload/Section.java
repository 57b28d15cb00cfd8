package org.tarnwell.lab.workload;

import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/** One JSON object of a workload file. It tracks the keys read, so that the rest can be refused. */
public final class Section {
  private final String path;
  private final JsonNode node;
  private final Set<String> knownKeys = new TreeSet<>();

  Section(String path, JsonNode node) {
    if (!node.isObject()) {
      throw new WorkloadException(path.isEmpty() ? "workload" : path, "expected an object");
    }
    this.path = path;
    this.node = node;
  }

  /** Parses a decimal integer, or throws a {@link WorkloadException} that names key. */
  public static int parseInteger(String key, String text, int min, int max) {
    if (!text.matches("0|[1-9][0-9]{0,8}")
        || Integer.parseInt(text) < min
        || Integer.parseInt(text) > max) {
      throw new WorkloadException(key, "\"" + text + "\" is not an integer in " + min + ".." + max);
    }
    return Integer.parseInt(text);
  }

  String getPath(String key) {
    return path.isEmpty() ? key : path + "." + key;
  }

  boolean hasKey(String key) {
    knownKeys.add(key);
    return node.has(key);
  }

  List<String> listKeys() {
    return List.copyOf(node.propertyNames());
  }

  JsonNode getNode(String key) {
    if (!hasKey(key)) {
      throw new WorkloadException(getPath(key), "required key is missing");
    }
    return node.get(key);
  }

  Section getSection(String key) {
    return new Section(getPath(key), getNode(key));
  }

  List<Section> listSections(String key) {
    JsonNode array = getNode(key);
    if (!array.isArray()) {
      throw new WorkloadException(getPath(key), "expected an array");
    }
    return IntStream.range(0, array.size())
        .mapToObj(index -> new Section(getPath(key) + "[" + index + "]", array.get(index)))
        .toList();
  }

  double getNumber(String key, double min, double max) {
    JsonNode value = getNode(key);
    double number = value.isNumber() ? value.numberValue().doubleValue() : Double.NaN;
    if (!(number >= min && number <= max)) {
      throw new WorkloadException(getPath(key), value + " is not a number in " + min + ".." + max);
    }
    return number;
  }

  double getNumber(String key, double min, double max, double defaultValue) {
    return hasKey(key) ? getNumber(key, min, max) : defaultValue;
  }

  long getLong(String key, long min, long max) {
    JsonNode value = getNode(key);
    if (!value.isNumber()
        || !value.canConvertToLong()
        || value.longValue() < min
        || value.longValue() > max) {
      throw new WorkloadException(
          getPath(key), value + " is not an integer in " + min + ".." + max);
    }
    return value.longValue();
  }

  long getLong(String key, long min, long max, long defaultValue) {
    return hasKey(key) ? getLong(key, min, max) : defaultValue;
  }

  String getText(String key) {
    JsonNode value = getNode(key);
    if (!value.isString()) {
      throw new WorkloadException(getPath(key), value + " is not a string");
    }
    return value.stringValue();
  }

  String getText(String key, String defaultValue) {
    return hasKey(key) ? getText(key) : defaultValue;
  }

  boolean isTrue(String key) {
    if (hasKey(key) && !node.get(key).isBoolean()) {
      throw new WorkloadException(getPath(key), node.get(key) + " is not true or false");
    }
    return hasKey(key) && node.get(key).booleanValue();
  }

  void rejectUnknownKeys() {
    for (String key : listKeys()) {
      if (!knownKeys.contains(key)) {
        throw new WorkloadException(getPath(key), "unknown key; expected one of " + knownKeys);
      }
    }
  }
}
