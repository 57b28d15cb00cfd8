package org.tarnwell.settlement;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import org.tarnwell.protocol.chain.RevealedSecret;
import org.tarnwell.protocol.chain.Vacancy;
import org.tarnwell.protocol.crypto.Hash;

/** The mutable form of a {@link Vacancy}, with the revealed secrets. */
final class VacancyState {
  final int epoch;
  final long vacatedAt;
  final SortedMap<Integer, Hash> secrets = new TreeMap<>();
  final List<Integer> ranking = new ArrayList<>();
  final NavigableSet<Integer> passed = new TreeSet<>();
  Vacancy.Cause cause;
  long rankedAt;
  int successor = Vacancy.NO_SUCCESSOR;

  VacancyState(Vacancy.Cause cause, int epoch, long vacatedAt) {
    this.cause = cause;
    this.epoch = epoch;
    this.vacatedAt = vacatedAt;
  }

  static VacancyState restoreState(Vacancy record, List<RevealedSecret> secrets) {
    VacancyState vacancy = new VacancyState(record.cause(), record.epoch(), record.vacatedAt());
    secrets.forEach(revealed -> vacancy.secrets.put(revealed.member(), revealed.secret()));
    vacancy.ranking.addAll(record.ranking());
    vacancy.passed.addAll(record.passed());
    vacancy.rankedAt = record.rankedAt();
    vacancy.successor = record.successor();
    return vacancy;
  }

  List<RevealedSecret> listSecrets() {
    return secrets.entrySet().stream()
        .map(entry -> new RevealedSecret(entry.getKey(), entry.getValue()))
        .toList();
  }

  boolean hasSuccessor() {
    return successor != Vacancy.NO_SUCCESSOR;
  }

  /** Returns whether the chain is collecting secrets. */
  boolean isRevealOpen() {
    return rankedAt == 0 && !hasSuccessor();
  }

  Vacancy toRecord() {
    return new Vacancy(
        cause,
        epoch,
        vacatedAt,
        List.copyOf(secrets.keySet()),
        rankedAt,
        List.copyOf(ranking),
        List.copyOf(passed),
        successor);
  }
}
