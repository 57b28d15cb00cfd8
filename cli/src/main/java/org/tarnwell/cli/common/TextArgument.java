package org.tarnwell.cli.common;

import java.util.Map;
import java.util.Stack;
import picocli.CommandLine.IParameterPreprocessor;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Model.ArgSpec;
import picocli.CommandLine.Model.CommandSpec;

/**
 * Accepts text such as "-hello", which picocli takes for the option -h. An option must name this
 * class as both its preprocessor, which escapes the value, and its converter, which unescapes it.
 */
public final class TextArgument implements IParameterPreprocessor, ITypeConverter<String> {
  private static final String ESCAPE_PREFIX = "text:";

  /** Leaves a separate argument that names an option, so picocli refuses "--memo --dry-run". */
  @Override
  public boolean preprocess(
      Stack<String> arguments, CommandSpec command, ArgSpec option, Map<String, Object> context) {
    if (!arguments.isEmpty()
        && ("=".equals(context.get("separator")) || !isOption(command, arguments.peek()))) {
      arguments.push(ESCAPE_PREFIX + arguments.pop());
    }
    return false;
  }

  private static boolean isOption(CommandSpec command, String argument) {
    return argument.equals("--")
        || command.optionsMap().containsKey(argument.replaceFirst("(?s)^(--[^=]*)=.*", "$1"));
  }

  @Override
  public String convert(String escapedText) {
    if (!escapedText.startsWith(ESCAPE_PREFIX)) {
      throw new IllegalArgumentException("'" + escapedText + "' is an option, not text");
    }
    return escapedText.substring(ESCAPE_PREFIX.length());
  }
}
