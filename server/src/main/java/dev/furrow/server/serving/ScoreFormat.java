package dev.furrow.server.serving;

import dev.furrow.core.Json;
import dev.furrow.core.Times;
import dev.furrow.features.Values;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.http.Response;
import java.io.ByteArrayOutputStream;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.io.SerializedString;
import tools.jackson.core.util.JsonRecyclerPools;
import tools.jackson.dataformat.cbor.CBORFactory;

/** The encodings of a score. They have the same members; CBOR saves turning numbers into text. */
@SuppressWarnings("ImmutableEnumChecker") // Jackson's factories are immutable.
enum ScoreFormat {
  JSON(
      Response.JSON,
      Json.MAPPER
          .tokenStreamFactory()
          .rebuild()
          .recyclerPool(JsonRecyclerPools.threadLocalPool())
          .build()),
  CBOR(
      "application/cbor",
      CBORFactory.builder().recyclerPool(JsonRecyclerPools.threadLocalPool()).build());

  private static final SerializableString MODEL = new SerializedString("model");
  private static final SerializableString VERSION = new SerializedString("version");
  private static final SerializableString SCORE = new SerializedString("score");
  private static final SerializableString AS_OF = new SerializedString("as_of");
  private static final SerializableString LAG_MS = new SerializedString("lag_ms");
  private static final SerializableString DECISION_ID = new SerializedString("decision_id");

  private record Instant(long micros, SerializableString text) {
    Instant(long micros) {
      this(micros, new SerializedString(Times.format(micros)));
    }
  }

  /** Every answer of one tick has the same {@code as_of}. */
  private static volatile Instant newest = new Instant(0);

  final String mediaType;
  private final TokenStreamFactory factory;

  ScoreFormat(String mediaType, TokenStreamFactory factory) {
    this.mediaType = mediaType;
    this.factory = factory;
  }

  static ScoreFormat accepted(@Nullable String acceptHeader) {
    return CBOR.mediaType.equals(acceptHeader) ? CBOR : JSON;
  }

  /**
   * @param labels the names of the values to include: all or none
   */
  byte[] write(
      Decision decision,
      int version,
      boolean degraded,
      @Nullable List<SerializableString> labels,
      Values values) {
    // A generator writes once, when it is closed, unless the answer outgrows its buffer.
    ByteArrayOutputStream bytes = new ByteArrayOutputStream(0);
    try (JsonGenerator out = factory.createGenerator(ObjectWriteContext.empty(), bytes)) {
      out.writeStartObject();
      out.writeName(MODEL).writeString(decision.model());
      out.writeName(VERSION).writeNumber(version);
      out.writeName(SCORE);
      if (decision.score() instanceof Double score) {
        out.writeNumber(score);
      } else {
        out.writeNull();
      }
      out.writeName(AS_OF).writeString(format(decision.asOf()));
      out.writeName(LAG_MS).writeNumber(decision.lagMs());
      if (degraded) {
        out.writeBooleanProperty("degraded", true);
      }
      out.writeName(DECISION_ID).writeString(decision.id().toString());
      if (labels != null) {
        out.writeObjectPropertyStart("features");
        for (int i = 0; i < labels.size(); i++) {
          values.write(i, out.writeName(labels.get(i)));
        }
        out.writeEndObject();
      }
      out.writeEndObject();
    }
    return bytes.toByteArray();
  }

  private static SerializableString format(long micros) {
    Instant known = newest;
    if (known.micros() == micros) {
      return known.text();
    }
    Instant other = new Instant(micros);
    if (micros > known.micros()) {
      newest = other;
    }
    return other.text();
  }
}
