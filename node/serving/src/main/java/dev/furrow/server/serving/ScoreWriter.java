package dev.furrow.server.serving;

import dev.furrow.core.FeatureNames;
import dev.furrow.core.Json;
import dev.furrow.core.ReasonCode;
import dev.furrow.core.Times;
import dev.furrow.features.Values;
import dev.furrow.server.decisions.Decision;
import dev.furrow.server.decisions.DecisionId;
import dev.furrow.server.http.Response;
import dev.furrow.server.models.LoadedModel;
import java.io.ByteArrayOutputStream;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.ObjectWriteContext;
import tools.jackson.core.SerializableString;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.io.SerializedString;
import tools.jackson.dataformat.cbor.CBORFactory;

/** Writes a score as JSON, or as CBOR if the request's Accept header asks for that. */
final class ScoreWriter {
  private static final TokenStreamFactory JSON =
      Json.MAPPER.tokenStreamFactory().rebuild().rootValueSeparator((String) null).build();
  private static final TokenStreamFactory CBOR = CBORFactory.builder().build();

  private static final ThreadLocal<ScoreWriter> FOR_JSON =
      ThreadLocal.withInitial(() -> new ScoreWriter(JSON));
  private static final ThreadLocal<ScoreWriter> FOR_CBOR =
      ThreadLocal.withInitial(() -> new ScoreWriter(CBOR));

  /** A thread's writer goes with an answer that is longer, so that its buffer stays small. */
  private static final int MOST_KEPT_BYTES = 32 << 10;

  private static final SerializableString MODEL = new SerializedString("model");
  private static final SerializableString VERSION = new SerializedString("version");
  private static final SerializableString SCORE = new SerializedString("score");
  private static final SerializableString AS_OF = new SerializedString("as_of");
  private static final SerializableString LAG_MS = new SerializedString("lag_ms");
  private static final SerializableString DECISION_ID = new SerializedString("decision_id");
  private static final SerializableString FEATURES = new SerializedString("features");

  private record Instant(long micros, SerializableString text) {
    Instant(long micros) {
      this(micros, new SerializedString(Times.format(micros)));
    }
  }

  /** Every answer of one tick has the same {@code as_of}. */
  private static volatile Instant newest = new Instant(0);

  private final ByteArrayOutputStream bytes = new ByteArrayOutputStream();
  private final byte[] idText = new byte[DecisionId.DIGITS];
  private final JsonGenerator out;

  private ScoreWriter(TokenStreamFactory format) {
    out = format.createGenerator(ObjectWriteContext.empty(), bytes);
  }

  /** Not by what was asked for: a copy on an earlier release answers in JSON regardless. */
  static String mediaTypeOf(byte[] answer) {
    return answer[0] == '{' ? Response.JSON : FeatureNames.CBOR;
  }

  static byte[] write(
      Question question,
      Decision decision,
      boolean degraded,
      List<String> unknownTypes,
      LoadedModel model,
      Values values) {
    ThreadLocal<ScoreWriter> own = asksForCbor(question.accept()) ? FOR_CBOR : FOR_JSON;
    byte[] answer = null;
    try {
      answer = own.get().writeObject(question, decision, degraded, unknownTypes, model, values);
      return answer;
    } finally {
      if (answer == null || answer.length > MOST_KEPT_BYTES) {
        own.remove();
      }
    }
  }

  private byte[] writeObject(
      Question question,
      Decision decision,
      boolean degraded,
      List<String> unknownTypes,
      LoadedModel model,
      Values values) {
    bytes.reset();
    out.writeStartObject();
    writeDecision(decision, degraded);
    if (!unknownTypes.isEmpty()) {
      out.writeArrayPropertyStart("unknown_types");
      unknownTypes.forEach(out::writeString);
      out.writeEndArray();
    }
    if (question.request().includeFeatures() || model.scorer() == null) {
      out.writeName(FEATURES);
      if (model.names().accept().equals(question.accept())) {
        writeValues(values, out);
      } else {
        writeNamed(model.labels(), values, out);
      }
    }
    out.writeEndObject().flush();
    return bytes.toByteArray();
  }

  private static boolean asksForCbor(@Nullable String accept) {
    return accept != null && accept.startsWith(FeatureNames.CBOR);
  }

  private void writeDecision(Decision decision, boolean degraded) {
    out.writeName(MODEL).writeString(decision.model());
    out.writeName(VERSION).writeNumber(Objects.requireNonNull(decision.version()));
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
    if (decision.unknownEntity()) {
      out.writeBooleanProperty("unknown_entity", true);
    }
    decision.id().spell(idText);
    out.writeName(DECISION_ID).writeRawUTF8String(idText, 0, idText.length);
    if (decision.reasons() instanceof List<ReasonCode> reasons) {
      writeReasons(reasons, out);
    }
  }

  private static void writeReasons(List<ReasonCode> reasons, JsonGenerator out) {
    out.writeArrayPropertyStart("reasons");
    for (ReasonCode reason : reasons) {
      out.writeStartObject().writeStringProperty("code", reason.code());
      out.writeNumberProperty("weight", reason.weight()).writeEndObject();
    }
    out.writeEndArray();
  }

  private static void writeValues(Values values, JsonGenerator out) {
    out.writeStartArray();
    for (int i = 0; i < values.size(); i++) {
      values.write(i, out);
    }
    out.writeEndArray();
  }

  private static void writeNamed(
      List<SerializableString> labels, Values values, JsonGenerator out) {
    out.writeStartObject();
    for (int i = 0; i < values.size(); i++) {
      values.write(i, out.writeName(labels.get(i)));
    }
    out.writeEndObject();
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
