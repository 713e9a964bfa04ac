/** Proves from a Debezium connector's heartbeats and notifications that a mirror is current. */
@NullMarked
package dev.furrow.server.kafka.changes;

import org.jspecify.annotations.NullMarked;
