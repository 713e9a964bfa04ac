package dev.furrow.catalog;

import dev.furrow.catalog.models.ModelSpec;
import dev.furrow.catalog.tables.Load;
import dev.furrow.core.Bytes;
import dev.furrow.core.Json;
import dev.furrow.core.LoadState;
import dev.furrow.core.TimeRange;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import java.util.zip.InflaterInputStream;
import tools.jackson.core.JsonGenerator;
import tools.jackson.core.JsonParser;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.ObjectReader;
import tools.jackson.databind.ObjectWriter;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * A whole catalog, as snapshots, backups and starting nodes get it: a format version, and then,
 * deflated, a count and each change. A change is JSON, but for the two things that years multiply.
 * An annexed load is in binary, and a manifest's entry that came before is only its number.
 */
final class Image {
  private static final int FORMAT = 2;
  private static final int BUFFER = 64 << 10;

  /** In place of the JSON's length. */
  private static final int ANNEXED_LOAD = -1;

  private static final JsonMapper MAPPER =
      Json.MAPPER
          .rebuild()
          .addModule(
              new SimpleModule("image")
                  .addSerializer(ModelSpec.Input.class, new InputWriter())
                  .addDeserializer(ModelSpec.Input.class, new InputReader()))
          .build();

  private record Written(Map<ModelSpec.Input, Integer> numbers) {}

  private record Read(List<ModelSpec.Input> inputs) {}

  private Image() {}

  static byte[] encode(List<Change> changes) {
    ObjectWriter writer =
        MAPPER.writerFor(Change.class).withAttribute(Written.class, new Written(new HashMap<>()));
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    bytes.write(FORMAT);
    try (Deflater quick = new Deflater(Deflater.BEST_SPEED);
        var out =
            new DataOutputStream(
                new BufferedOutputStream(new DeflaterOutputStream(bytes, quick, BUFFER), BUFFER))) {
      out.writeInt(changes.size());
      for (Change change : changes) {
        if (change instanceof Change.PutLoad(Load load)
            && load.annex() instanceof String page
            && load.report() == null
            && load.state().availableAfter() == null
            && !load.state().ranksByAvailability()) {
          out.writeInt(ANNEXED_LOAD);
          write(load, page, out);
        } else {
          byte[] json = writer.writeValueAsBytes(change);
          out.writeInt(json.length);
          out.write(json);
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return bytes.toByteArray();
  }

  static List<Change> decode(byte[] image) {
    if (image.length > 0 && image[0] == ChangeFormat.FORMAT) {
      return ChangeFormat.decode(image); // Of a release up to 0.3.0.
    }
    if (image.length > 0 && image[0] == RepeatedImages.FORMAT) {
      return RepeatedImages.decode(image);
    }
    new Bytes.Reader(image).expectVersion(FORMAT, "a catalog");
    ObjectReader reader =
        MAPPER.readerFor(Change.class).withAttribute(Read.class, new Read(new ArrayList<>()));
    var deflated = new ByteArrayInputStream(image, 1, image.length - 1);
    try (var in =
        new DataInputStream(new BufferedInputStream(new InflaterInputStream(deflated), BUFFER))) {
      List<Change> changes = new ArrayList<>();
      for (int left = in.readInt(); left > 0; left--) {
        int length = in.readInt();
        changes.add(
            length == ANNEXED_LOAD
                ? new Change.PutLoad(readLoad(in))
                : reader.readValue(in.readNBytes(length)));
      }
      // The checksum is only compared at the end.
      if (in.read() >= 0) {
        throw new IOException("a catalog goes on after its last change");
      }
      return changes;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void write(Load load, String page, DataOutputStream out) throws IOException {
    LoadState state = load.state();
    out.writeLong(state.id());
    out.writeUTF(state.kind().name());
    out.writeLong(state.range().from());
    out.writeLong(state.range().to());
    out.writeLong(state.sealedAt());
    out.writeLong(state.publishedAt());
    out.writeLong(state.revertedAt());
    out.writeBoolean(state.abandoned());
    out.writeInt(load.tableId());
    out.writeUTF(load.author());
    out.writeLong(load.begunAt());
    out.writeLong(load.expiresAt());
    out.writeInt(load.fieldCount());
    out.writeBoolean(load.count() != null);
    if (load.count() instanceof Load.Count(long rows, boolean repeats)) {
      out.writeLong(rows);
      out.writeBoolean(repeats);
    }
    out.writeUTF(page);
  }

  private static Load readLoad(DataInputStream in) throws IOException {
    return new Load(
        new LoadState(
            in.readLong(),
            LoadState.Kind.valueOf(in.readUTF()),
            new TimeRange(in.readLong(), in.readLong()),
            null,
            in.readLong(),
            in.readLong(),
            in.readLong(),
            in.readBoolean(),
            /* ranksByAvailability= */ false),
        in.readInt(),
        in.readUTF(),
        in.readLong(),
        in.readLong(),
        in.readInt(),
        List.of(),
        null,
        in.readBoolean() ? new Load.Count(in.readLong(), in.readBoolean()) : null,
        null,
        in.readUTF(),
        null);
  }

  private static final class InputWriter extends ValueSerializer<ModelSpec.Input> {
    @Override
    public void serialize(ModelSpec.Input input, JsonGenerator json, SerializationContext context) {
      Map<ModelSpec.Input, Integer> numbers =
          ((Written) context.getAttribute(Written.class)).numbers();
      if (numbers.putIfAbsent(input, numbers.size()) instanceof Integer earlier) {
        json.writeNumber(earlier);
      } else {
        context.writeValue(json, Json.MAPPER.valueToTree(input));
      }
    }
  }

  private static final class InputReader extends ValueDeserializer<ModelSpec.Input> {
    @Override
    public ModelSpec.Input deserialize(JsonParser json, DeserializationContext context) {
      List<ModelSpec.Input> inputs = ((Read) context.getAttribute(Read.class)).inputs();
      if (json.isExpectedNumberIntToken()) {
        return inputs.get(json.getIntValue());
      }
      inputs.add(Shared.of(Json.MAPPER.treeToValue(context.readTree(json), ModelSpec.Input.class)));
      return inputs.getLast();
    }
  }
}
