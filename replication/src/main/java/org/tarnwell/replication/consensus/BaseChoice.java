package org.tarnwell.replication.consensus;

import java.util.Map;
import java.util.Objects;
import org.tarnwell.protocol.update.UpdateId;
import org.tarnwell.replication.message.LogSuffix;

/**
 * The suffix that a new leader starts its view from: the one that extends its own log and the most
 * members' logs. A member whose log it does not extend cannot vote until the view has committed.
 *
 * @param holder a participant that holds the suffix
 * @param supportCount the members whose logs it extends
 */
public record BaseChoice(int holder, LogSuffix suffix, int supportCount) {
  /** own starts after committed. byMember includes the leader's if it is a member. */
  public static BaseChoice chooseBase(
      int self, UpdateId committed, LogSuffix own, Map<Integer, LogSuffix> byMember) {
    BaseChoice best = new BaseChoice(self, own, countSupport(committed, own, byMember));
    for (Map.Entry<Integer, LogSuffix> entry : byMember.entrySet()) {
      LogSuffix suffix = entry.getValue();
      int supportCount = countSupport(committed, suffix, byMember);
      if (supportCount > best.supportCount()
          && isLinked(committed, suffix)
          && isPrefix(committed, own, suffix)) {
        best = new BaseChoice(entry.getKey(), suffix, supportCount);
      }
    }
    return best;
  }

  private static int countSupport(
      UpdateId committed, LogSuffix base, Map<Integer, LogSuffix> byMember) {
    return (int)
        byMember.values().stream().filter(suffix -> isPrefix(committed, suffix, base)).count();
  }

  private static boolean isLinked(UpdateId committed, LogSuffix suffix) {
    return suffix.firstHeight() == committed.height() + 1
        || committed.hash().equals(suffix.findHash(committed.height()));
  }

  /** Below the committed height nothing is compared: a certificate removes any fork there. */
  private static boolean isPrefix(UpdateId committed, LogSuffix prefix, LogSuffix whole) {
    for (long height = Math.max(committed.height() + 1, prefix.firstHeight());
        height <= prefix.getLastHeight();
        height++) {
      if (!Objects.equals(prefix.findHash(height), whole.findHash(height))) {
        return false;
      }
    }
    return true;
  }
}
