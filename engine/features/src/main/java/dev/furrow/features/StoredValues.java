package dev.furrow.features;

import dev.furrow.core.Times;
import dev.furrow.features.legacy.UpgradeRules;
import dev.furrow.store.Sight;
import dev.furrow.store.Slice;
import dev.furrow.store.StoreReader;

/** Sets the values that a read takes from stored views. */
record StoredValues(StoreReader reader, Values values, Modes modes) {
  /** Those that have a mode. Returns whether it met a row. */
  boolean read(Read read, UpgradeRules rules, Sight sight, byte mode) {
    boolean metARow = false;
    for (Plan.Lookup all : read.plan().lookups) {
      int wanted = modes.count(all.places(), mode);
      if (wanted > 0) {
        Plan.Lookup lookup =
            wanted == all.indexes().length ? all : all.only(index -> modes.of(index) == mode);
        metARow |= lookUp(lookup, read, rules, sight, mode);
      }
    }
    return metARow;
  }

  private boolean lookUp(
      Plan.Lookup lookup, Read read, UpgradeRules rules, Sight sight, byte mode) {
    read.catalog().requireRetained(lookup.tableId(), read.time());
    Slice found = reader.latest(read.store(), lookup.tableId(), read.entity(), read.time(), sight);
    boolean isInDoubt = rules.doubtsOrder() && reader.isOrderInDoubt();
    boolean isExpired = false;
    if (found == null) {
      values.setNulls(lookup.indexes(), Status.MISSING);
      isInDoubt |=
          read.wasErased() && read.time() - read.erasedThrough(sight.acceptedBy()) <= lookup.ttl();
    } else {
      int row = found.from();
      long eventTime = found.block().time(row);
      isInDoubt |= eventTime < read.erasedThrough(sight.acceptedBy());
      isExpired = read.time() - eventTime > lookup.ttl();
      if (isExpired) {
        values.setNulls(lookup.indexes(), Status.EXPIRED);
      } else {
        values.setFrom(lookup, found.block(), row);
        if (reader.keepsNulledKeys(read.store())) {
          new ErasedKeyEffect(reader, values, modes)
              .judgeStored(lookup.tableId(), found, read, sight, mode);
        }
      }
      for (int i = 0; values.hasTimes() && i < lookup.indexes().length; i++) {
        values.setTimes(lookup.indexes()[i], eventTime, found.acceptedAt(row));
      }
    }
    if (reader.keepsNulledKeys(read.store())) {
      long from = found == null ? Times.BEGINNING : found.block().time(found.from());
      isInDoubt |=
          new ErasedKeyEffect(reader, values, modes)
              .lacksChanges(lookup.tableId(), from, read, sight);
    }
    if (isInDoubt || (!isExpired && rules.doubts(found, lookup.tableId(), read, reader, sight))) {
      values.markDegraded(lookup.indexes());
    }
    return found != null;
  }
}
