package org.tarnwell.server.chain;

import java.util.List;

/**
 * The answer to a declaration that operators are lost.
 *
 * @param applied false if it has risks and was not forced; then nothing has changed
 * @param lossRisks one sentence for each way in which it can lose completed payments
 * @param silentHolders one sentence for each ledger with possible holders that do not answer
 * @param needsChoice whether updates conflict and the request names none to keep, so that it is not
 *     applied even if forced
 * @param unnamedNodes the nodes that do not answer and that the request does not name, although it
 *     has risks. Then it is not applied even if forced
 * @param runningOperators those whose nodes answer, although no freeze awaits them
 * @param blocked the state after the declaration
 */
public record DeclarationResult(
    boolean applied,
    List<String> lossRisks,
    List<String> silentHolders,
    boolean needsChoice,
    List<Integer> unnamedNodes,
    List<Integer> runningOperators,
    BlockedLedgers blocked) {}
