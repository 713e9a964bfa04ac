package dev.furrow.server.kafka.reader;

import dev.furrow.core.FurrowException;
import dev.furrow.server.kafka.changes.ConnectorWatch;
import dev.furrow.server.kafka.client.Brokers;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an operator should know about one node's reading of one topic. Changes are logged once. */
public final class ReaderStatus {
  private static final Logger LOG = LoggerFactory.getLogger(ReaderStatus.class);
  private static final String CONNECTION = "connection";
  private static final String CONNECTOR = "connector";
  private static final String KEYING = "keying";

  private final String table;
  private final Map<String, String> problems = new ConcurrentSkipListMap<>();
  private volatile List<String> undeclared = List.of();
  private volatile List<String> secrets = List.of();

  public ReaderStatus(String table) {
    this.table = table;
  }

  /** Any token can read the problems, and a broker or a library may quote what it was given. */
  public void conceal(Map<String, String> declared, Map<String, String> resolved) {
    secrets =
        resolved.entrySet().stream()
            .filter(property -> !property.getValue().equals(declared.get(property.getKey())))
            .map(property -> property.getValue().strip())
            .filter(secret -> !secret.isEmpty())
            .sorted(Comparator.comparingInt(String::length).reversed())
            .toList();
  }

  void problem(String subject, String found) {
    String text = found;
    for (String secret : secrets) {
      text = text.replace(secret, "[secret]");
    }
    if (!text.equals(problems.put(subject, text))) {
      LOG.warn("{}: {}", table, text);
    }
  }

  ConnectorWatch.Problems ofConnector() {
    return new ConnectorWatch.Problems() {
      @Override
      public void report(@Nullable String problem) {
        if (problem == null) {
          solved(CONNECTOR);
        } else {
          problem(CONNECTOR, problem);
        }
      }

      @Override
      public String explain(RuntimeException failure) {
        return ReaderStatus.explain(failure);
      }
    };
  }

  void noteMisKeying() {
    problem(
        KEYING,
        "keyed_by_entity is set, but records are not where Kafka's default partitioner puts their entity; they are stored, and every partition's lag now counts for every entity. Once all producers are right, apply the definition without that line, and then with it");
  }

  void noteStrays() {
    problem(
        "ranges",
        "`partitioner: furrow` is set, but a record was in another partition, or partitions were added; all records are stored, and each reader now writes to every shard. Once all producers are right, apply the definition without that line, and then with it");
  }

  boolean sawMisKeying() {
    return problems.containsKey(KEYING);
  }

  void solved(String subject) {
    problems.remove(subject);
  }

  public void failed(Throwable failure) {
    problem(CONNECTION, explain(failure));
  }

  static String explain(Throwable failure) {
    Throwable cause = failure;
    while (cause.getCause() != null) {
      cause = cause.getCause();
    }
    return switch (cause) {
      case TimeoutException _ -> Brokers.SILENT;
      case UnknownTopicOrPartitionException _ -> "the topic does not exist";
      case FurrowException known -> known.getMessage();
      default -> "cannot read the topic: " + cause;
    };
  }

  void connected() {
    if (problems.remove(CONNECTION) != null) {
      LOG.info("{}: reading the topic again", table);
    }
  }

  /** Forgets what was found under an earlier definition or assignment. */
  void restart() {
    problems.keySet().retainAll(List.of(CONNECTION));
    undeclared = List.of();
  }

  void undeclared(Collection<String> fields) {
    undeclared = List.copyOf(fields);
  }

  public StreamReport report() {
    return new StreamReport(List.copyOf(problems.values()), undeclared);
  }
}
