package dev.furrow.scorers.onnx;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.WireFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.FloatBuffer;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A protobuf message, read in place and lazily, so that no file takes more heap than its own size.
 * Reading a malformed one throws {@link UncheckedIOException}.
 */
final class Proto {
  /** A smaller message is searched from its start for each field. */
  private static final int INDEXED_BYTES = 4096;

  private static final int INDEXED_FIELDS = 32;

  private final ByteString bytes;

  /** For each field, where its first occurrence starts and its last one ends. */
  private int @Nullable [] bounds;

  Proto(ByteString bytes) {
    this.bytes = bytes;
  }

  ByteString bytes() {
    return bytes;
  }

  /** Each occurrence of a field that is a message or a text. */
  Stream<Proto> all(int field) {
    Cursor cursor = new Cursor(stretchOf(field), field);
    return Stream.generate(cursor::nextPart).takeWhile(Objects::nonNull).map(Proto::new);
  }

  Stream<String> texts(int field) {
    return all(field).map(text -> text.bytes.toStringUtf8());
  }

  /** As in protobuf, the last occurrence counts. */
  String text(int field) {
    return texts(field).reduce("", (_, last) -> last);
  }

  long number(int field) {
    return numbers(field).reduce(0, (_, last) -> last);
  }

  LongStream numbers(int field) {
    Cursor cursor = new Cursor(stretchOf(field), field);
    return Stream.generate(
            () -> cursor.next(WireFormat.WIRETYPE_VARINT, CodedInputStream::readInt64))
        .takeWhile(Objects::nonNull)
        .mapToLong(n -> n);
  }

  float[] floats(int field) {
    float[] floats = new float[(int) eachFloat(field).count()];
    eachFloat(field).forEachOrdered(FloatBuffer.wrap(floats)::put);
    return floats;
  }

  private Stream<Float> eachFloat(int field) {
    Cursor cursor = new Cursor(stretchOf(field), field);
    return Stream.generate(
            () -> cursor.next(WireFormat.WIRETYPE_FIXED32, CodedInputStream::readFloat))
        .takeWhile(Objects::nonNull);
  }

  /** Whether these fields come at most once. Protobuf would merge the parts of a message. */
  boolean hasSingleParts(int... fields) {
    return IntStream.of(fields).allMatch(field -> all(field).limit(2).count() < 2);
  }

  /** The same for numbers, which protobuf would skip if they came packed. */
  boolean hasSingleNumbers(int... fields) {
    return IntStream.of(fields)
        .allMatch(field -> all(field).findAny().isEmpty() && numbers(field).limit(2).count() < 2);
  }

  /** Whether the texts of these fields are UTF-8. Others decode alike though they differ. */
  boolean hasValidTexts(int... fields) {
    return IntStream.of(fields)
        .allMatch(field -> all(field).allMatch(text -> text.bytes.isValidUtf8()));
  }

  /** The part of the message with all of a field. A tree model's columns each list every node. */
  private ByteString stretchOf(int field) {
    if (bytes.size() < INDEXED_BYTES || field >= INDEXED_FIELDS) {
      return bytes;
    }
    if (bounds == null) {
      bounds = findBounds();
    }
    return bytes.substring(bounds[2 * field], bounds[2 * field + 1]);
  }

  private int[] findBounds() {
    int[] found = new int[2 * INDEXED_FIELDS];
    CodedInputStream in = bytes.newCodedInput();
    try {
      for (int start = 0, tag; (tag = in.readTag()) != 0; start = in.getTotalBytesRead()) {
        in.skipField(tag);
        int field = WireFormat.getTagFieldNumber(tag);
        if (field < INDEXED_FIELDS) {
          if (found[2 * field + 1] == 0) {
            found[2 * field] = start;
          }
          found[2 * field + 1] = in.getTotalBytesRead();
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return found;
  }

  private interface Scalar<T> {
    T read(CodedInputStream in) throws IOException;
  }

  private static final class Cursor {
    private final CodedInputStream in;
    private final int field;
    private CodedInputStream packed = ByteString.EMPTY.newCodedInput();

    Cursor(ByteString message, int field) {
      this.field = field;
      in = message.newCodedInput();
      in.enableAliasing(true);
    }

    @Nullable ByteString nextPart() {
      try {
        for (int tag = seek(); tag != 0; tag = seek()) {
          if (WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            return in.readBytes();
          }
          in.skipField(tag);
        }
        return null;
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    <T> @Nullable T next(int wireType, Scalar<T> scalar) {
      try {
        while (packed.isAtEnd()) {
          int tag = seek();
          if (tag == 0) {
            return null;
          }
          int found = WireFormat.getTagWireType(tag);
          if (found == wireType) {
            return scalar.read(in);
          } else if (found == WireFormat.WIRETYPE_LENGTH_DELIMITED) {
            packed = in.readBytes().newCodedInput();
          } else {
            in.skipField(tag);
          }
        }
        return scalar.read(packed);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }

    /** The field's next tag, or 0 at the end. */
    private int seek() throws IOException {
      int tag = in.readTag();
      while (tag != 0 && WireFormat.getTagFieldNumber(tag) != field) {
        in.skipField(tag);
        tag = in.readTag();
      }
      return tag;
    }
  }
}
