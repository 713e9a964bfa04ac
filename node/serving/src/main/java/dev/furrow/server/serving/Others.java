package dev.furrow.server.serving;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.features.Gathered;
import dev.furrow.features.Plan;
import dev.furrow.server.models.Feeds;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a {@link Gatherer} found of a plan's parts, for one request.
 *
 * @param lag that of the slowest feed of any part
 * @param keys of each part, or null where it has none. They stay on the node that gathered.
 * @param nanos how long the parts took to evaluate, together
 */
public record Others(Gathered values, Feeds.Lag lag, List<@Nullable EntityKey> keys, long nanos) {
  public static final Others NONE = new Others(Gathered.NONE, Feeds.Lag.NONE, List.of(), 0);

  /** As if every other key were null. */
  static Others missing(Plan plan) {
    return new Others(
        new Gathered(plan.parts().stream().map(Gathered::missing).toList()),
        Feeds.Lag.NONE,
        List.of(),
        0);
  }

  public Others withoutValues() {
    return new Others(Gathered.NONE, Feeds.Lag.NONE, keys, 0);
  }

  public void writeTo(Bytes.Writer out) {
    out.varint(values.parts().size());
    values.parts().forEach(out::sized);
    lag.writeTo(out);
    out.varint(nanos);
  }

  public static Others readFrom(Bytes.Reader in) {
    byte[][] parts = new byte[in.count()][];
    Arrays.setAll(parts, _ -> in.sized());
    return new Others(new Gathered(List.of(parts)), Feeds.Lag.readFrom(in), List.of(), in.varint());
  }

  @JsonValue
  byte[] encode() {
    Bytes.Writer out = new Bytes.Writer();
    writeTo(out);
    return out.toArray();
  }

  @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
  static Others decode(byte[] bytes) {
    return readFrom(new Bytes.Reader(bytes));
  }
}
