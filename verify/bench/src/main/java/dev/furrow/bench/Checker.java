package dev.furrow.bench;

import dev.furrow.bench.oracle.Answer;
import dev.furrow.bench.oracle.Oracle;
import dev.furrow.bench.workload.Dataset;
import dev.furrow.bench.workload.Run;
import dev.furrow.client.FurrowClient;
import dev.furrow.client.ScoreRequest;
import dev.furrow.core.FurrowException;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Replays the kept answers once the traffic is over, and puts both to the oracle. */
final class Checker {
  private Checker() {}

  /** One line for each wrong answer. One that cannot be replayed is wrong too. */
  static List<String> faults(
      FurrowClient client, Dataset data, List<Run> runs, List<Answer> answers) {
    Oracle oracle =
        new Oracle(data, runs, answers.stream().map(Answer::borrower).collect(Collectors.toSet()));
    return faults(answers, answer -> oracle.judge(answer, client.score(replayOf(answer, data))));
  }

  static <T> List<String> faults(List<T> answers, Function<T, Optional<String>> judge) {
    Queue<String> faults = new ConcurrentLinkedQueue<>();
    Tasks.forEach(
        answers.size(),
        Runtime.getRuntime().availableProcessors(),
        index -> {
          try {
            judge.apply(answers.get((int) index)).ifPresent(faults::add);
          } catch (FurrowException e) {
            faults.add("a replay failed: " + e.getMessage());
          }
        });
    return List.copyOf(faults);
  }

  private static ScoreRequest replayOf(Answer answer, Dataset data) {
    return ScoreRequest.of(answer.model().name(), data.key(answer.borrower()))
        .replaying(answer.score().asOf())
        .withFeatures();
  }
}
