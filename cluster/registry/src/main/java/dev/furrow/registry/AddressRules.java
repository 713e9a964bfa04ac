package dev.furrow.registry;

import dev.furrow.catalog.Catalog;
import dev.furrow.catalog.definitions.KafkaSettings;
import dev.furrow.catalog.tables.Table;
import dev.furrow.core.Level;
import java.util.Set;
import java.util.TreeSet;

/**
 * Nodes call what a table's {@code kafka} block names, from inside the cluster's network. So only
 * an administrator brings in an address, and writers use those that some table has.
 */
final class AddressRules {
  private AddressRules() {}

  static void check(Deliberation deliberation, Catalog after) {
    if (!deliberation.since(Level.V0_5) || deliberation.actor.administrator()) {
      return;
    }
    Set<String> added = addressesIn(after);
    added.removeAll(addressesIn(deliberation.catalog));
    if (!added.isEmpty()) {
      throw deliberation.actor.forbidden(
          "names %s, which no table uses yet; ask an administrator to apply this once, since the nodes will connect there"
              .formatted(String.join(" and ", added)));
    }
  }

  private static Set<String> addressesIn(Catalog catalog) {
    Set<String> addresses = new TreeSet<>();
    for (Table table : catalog.tables()) {
      if (table.kafka() instanceof KafkaSettings kafka) {
        for (String broker : kafka.brokers().split(",", -1)) {
          addresses.add("the broker " + broker.strip());
        }
        if (kafka.schemaRegistry() != null) {
          addresses.add("the schema registry " + kafka.schemaRegistry());
        }
      }
    }
    return addresses;
  }
}
