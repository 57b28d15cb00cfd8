package org.tarnwell.server.chain;

import java.util.List;

/**
 * The answer to a declaration that a ledger's base is lost.
 *
 * @param applied false if there are obstacles or it was not forced; then nothing has changed
 * @param obstacles one sentence for each reason to refuse it; if there is one, the later fields are
 *     0
 * @param lostHeight the height of the base that the ledger waits for
 * @param baseHeight the height of the last update that remains
 * @param baseTimeMillis that update's Unix time, or 0 if it has none
 * @param withdrawalCount the later withdrawals that the vault has paid, which the ledger repeats
 * @param withdrawalAmount their sum
 * @param holders the members that have selected the last remaining update
 * @param silentHolders the possible holders of later updates that do not answer
 * @param forks one sentence for each conflict among the updates that nodes hold
 */
public record BaseResult(
    boolean applied,
    List<String> obstacles,
    long lostHeight,
    long baseHeight,
    long baseTimeMillis,
    int withdrawalCount,
    long withdrawalAmount,
    List<Integer> holders,
    List<Integer> silentHolders,
    List<String> forks) {
  static BaseResult createRefusal(List<String> obstacles) {
    return new BaseResult(false, obstacles, 0, 0, 0, 0, 0, List.of(), List.of(), List.of());
  }
}
