package dev.furrow.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Role;
import dev.furrow.core.ErrorCode;
import org.junit.jupiter.api.Test;

class AddressesTest {
  private static final String AVRO = "brokers: 'a:1', format: avro, schema_registry: 'http://r:1'";

  private final Harness cluster = Harness.lending();
  private final Actor writer = cluster.token("feeder", "cards", Role.WRITER);

  private static Command source(String name, String kafka) {
    return Harness.applying(
        "sources: [{name: %s, team: cards, entity: borrower, id: id, time: at, watermark: caught_up, fields: {amount: long}, kafka: {topic: %<s, %s}}]"
            .formatted(name, kafka));
  }

  @Test
  void aWriterUsesOnlyAddressesThatAnAdministratorHasBroughtIn() {
    cluster.refused(ErrorCode.FORBIDDEN, writer, source("own", "brokers: 'a:1'"));
    cluster.run(source("first", "brokers: 'a:1,b:1'"));
    cluster.run(writer, source("own", "brokers: 'b:1,a:1'"));

    assertThat(
            cluster
                .refused(ErrorCode.FORBIDDEN, writer, source("own", "brokers: 'a:1,a:2'"))
                .message())
        .contains("the broker a:2,", "administrator");
    cluster.refused(ErrorCode.FORBIDDEN, writer, source("typed", AVRO));
    cluster.run(source("typed", AVRO));
    cluster.run(writer, source("typed_too", AVRO));
  }
}
