package dev.furrow.server.http;

import dev.furrow.catalog.access.Actor;
import dev.furrow.catalog.access.Restrictions;
import dev.furrow.core.EntityKey;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The log of who was given restricted values. Every call that gives values out tells it. */
public interface Disclosures {
  /** The kind of call. Stored by name. */
  enum Way {
    READ,
    SCORE,
    HISTORY,
    EXPLANATION,
    DECISION,
    TRAINING_SET,
    DISTRIBUTION,
    LOAD_REPORT,
    REJECT,
    EXPORT
  }

  /** In place of the key of a rejected record that has none. */
  EntityKey NOBODY = EntityKey.of("(unknown)");

  /**
   * What one call gives out. Making one throws FORBIDDEN if its recipient lacks the right.
   *
   * @param asOf the acceptance time of the values
   * @param keyType the entity type of its keys, with a composite one's parts joined by {@code |};
   *     null if they are keys of the restricted tables themselves
   */
  record Grant(
      Actor recipient, Way way, Restrictions restrictions, long asOf, @Nullable String keyType) {
    /** The type of a key that comes with nothing but a request's inputs. */
    public static final String ANY_TYPE = "*";

    public Grant {
      restrictions.require(recipient);
    }

    public Grant(Actor recipient, Way way, Restrictions restrictions, long asOf) {
      this(recipient, way, restrictions, asOf, null);
    }

    public Grant forKeysOf(String type) {
      return new Grant(recipient, way, restrictions, asOf, type);
    }
  }

  /**
   * Completes once the entry is stored, and no value may leave before. Never blocks. Throws
   * OVERLOADED if the log is too far behind.
   */
  CompletableFuture<Void> record(Grant grant, EntityKey entity);

  /** Returns once all are stored. Without restrictions the stream is not read. */
  void recordAll(Grant grant, Stream<EntityKey> entities);
}
