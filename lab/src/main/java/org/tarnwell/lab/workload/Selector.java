package org.tarnwell.lab.workload;

/** Names the processes that a fault applies to. */
public sealed interface Selector {
  record Operator(int index) implements Selector {}

  record OperatorOf(int ledger) implements Selector {}

  /** The first count members of a ledger's quorum; count may be MINORITY or ALL. */
  record MembersOf(int ledger, int count) implements Selector {
    public static final int MINORITY = -1;
    public static final int ALL = Integer.MAX_VALUE;
  }

  record RandomOperators(int count) implements Selector {}

  record AllOperators() implements Selector {}

  record ChainProcess() implements Selector {}

  /** Parses text, or throws a {@link WorkloadException} that names key. */
  static Selector parseSelector(String key, String text, int operatorCount) {
    String[] parts = text.split(":", -1);
    int lastIndex = operatorCount - 1;
    return switch (parts[0] + "/" + parts.length) {
      case "all/1" -> new AllOperators();
      case "chain/1" -> new ChainProcess();
      case "operator/2" -> new Operator(Section.parseInteger(key, parts[1], 0, lastIndex));
      case "operator_of/2" -> new OperatorOf(Section.parseInteger(key, parts[1], 0, lastIndex));
      case "random/2" -> new RandomOperators(Section.parseInteger(key, parts[1], 1, operatorCount));
      case "members_of/3" ->
          new MembersOf(
              Section.parseInteger(key, parts[1], 0, lastIndex),
              switch (parts[2]) {
                case "minority" -> MembersOf.MINORITY;
                case "all" -> MembersOf.ALL;
                default -> Section.parseInteger(key, parts[2], 1, 7);
              });
      default ->
          throw new WorkloadException(
              key,
              "unknown selector \""
                  + text
                  + "\"; expected operator:I, operator_of:L, members_of:L:N, random:N, all or chain");
    };
  }
}
