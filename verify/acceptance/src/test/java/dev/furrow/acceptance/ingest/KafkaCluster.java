package dev.furrow.acceptance.ingest;

import dev.furrow.acceptance.TestCluster;
import dev.furrow.local.KafkaBroker;
import java.io.IOException;
import org.junit.jupiter.api.extension.AfterAllCallback;
import org.junit.jupiter.api.extension.AfterEachCallback;
import org.junit.jupiter.api.extension.BeforeAllCallback;
import org.junit.jupiter.api.extension.ExtensionContext;

/** A {@link TestCluster} and a broker, shared by the tests of one class. */
final class KafkaCluster implements BeforeAllCallback, AfterEachCallback, AfterAllCallback {
  final TestCluster cluster;
  private KafkaBroker broker;

  KafkaCluster(int nodes) {
    this(TestCluster.ofNodes(nodes));
  }

  KafkaCluster(TestCluster cluster) {
    this.cluster = cluster;
  }

  KafkaBroker broker() {
    return broker;
  }

  TestTopic topic(String name, int partitions) {
    return new TestTopic(broker, name, partitions);
  }

  Accounts reading(TestTopic topic) {
    return reading(topic, "caught_up", "");
  }

  Accounts readingChanges(TestTopic topic) {
    return new Accounts(cluster, topic.name, topic.changeFeed());
  }

  /** Defines a source of the topic's name; {@code more} goes inside {@code kafka}. */
  Accounts reading(TestTopic topic, String watermark, String more) {
    return new Accounts(cluster, topic.name, topic.stream(watermark, more));
  }

  @Override
  public void beforeAll(ExtensionContext context) throws IOException {
    cluster.beforeAll(context);
    broker = KafkaBroker.start(cluster.dir().resolve("broker"));
  }

  @Override
  public void afterEach(ExtensionContext context) {
    cluster.afterEach(context);
  }

  @Override
  public void afterAll(ExtensionContext context) {
    if (broker != null) {
      broker.close();
    }
    cluster.afterAll(context);
  }
}
