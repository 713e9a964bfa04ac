package dev.furrow.core.rows;

import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A column that a record may fill under several names, as while its producers rename it. */
final class SharedColumn {
  private final String name;
  private final Supplier<@Nullable Object> value;
  private @Nullable Runnable fallback;

  /**
   * @param value gives a copy of what the current row holds in the column
   */
  SharedColumn(String name, Supplier<@Nullable Object> value) {
    this.name = name;
    this.value = value;
  }

  @Nullable Object value() {
    return value.get();
  }

  String disagreement() {
    return "the record has another value for '%s' under its other name; send one of them as null, or not at all"
        .formatted(name);
  }

  void begin() {
    fallback = null;
  }

  void fallBackOn(Runnable fill) {
    Runnable earlier = fallback;
    fallback =
        earlier == null
            ? fill
            : () -> {
              earlier.run();
              fill.run();
            };
  }

  void finish() {
    if (fallback != null && value() == null) {
      fallback.run();
    }
  }
}
