package dev.furrow.features;

import dev.furrow.core.Bytes;
import dev.furrow.core.EntityKey;
import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import dev.furrow.core.Times;
import java.io.ByteArrayOutputStream;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of a plan's {@link PlanPart parts} for one request, as they travel between nodes.
 *
 * <p>A value is a byte with its status, marks and form, then its bits, text or digits if it is
 * present, and then its two times if it has them.
 *
 * @param parts the {@link #encode encoded} values of each
 */
@SuppressWarnings("EnumOrdinal") // Nodes at one level agree on them.
public record Gathered(List<byte[]> parts) {
  public static final Gathered NONE = new Gathered(List.of());

  private static final Status[] STATUSES = Status.values();

  private static final int STATUS = 3;

  /** On each value of a part whose key no table knows. From level 7. */
  private static final int UNKNOWN_KEY = 4;

  private static final int SIMULATED = 8;
  private static final int DEGRADED = 16;
  private static final int TEXT = 32;
  private static final int WIDE = 64;
  private static final int TIMED = 128;

  /** No value is both a text and a wide number. */
  private static final int REFUSAL = TEXT | WIDE;

  public static byte[] encode(Values values) {
    return encode(values, false);
  }

  public static byte[] encode(Values values, boolean isKeyUnknown) {
    Bytes.Writer out = new Bytes.Writer(values.size() * (1 + Long.BYTES));
    for (int index = 0; index < values.size(); index++) {
      int head =
          values.status(index).ordinal()
              | (isKeyUnknown ? UNKNOWN_KEY : 0)
              | (values.isSimulated(index) ? SIMULATED : 0)
              | (values.isDegraded(index) ? DEGRADED : 0)
              | (values.eventTime(index) != Times.NEVER ? TIMED : 0);
      if (!values.isPresent(index)) {
        out.int8(head);
      } else if (values.hasBits(index)) {
        out.int8(head).int64(values.bits(index));
      } else if (values.boxed(index) instanceof BigDecimal wide) {
        out.int8(head | WIDE).sized(wide.unscaledValue().toByteArray());
      } else {
        out.int8(head | TEXT).string(values.text(index));
      }
      if ((head & TIMED) != 0) {
        out.int64(values.eventTime(index)).int64(values.acceptedAt(index));
      }
    }
    return out.toArray();
  }

  /** The types, besides the subject, for which the request gave a key that no table knows. */
  public List<String> unknownTypes(Plan plan) {
    List<String> types = List.of();
    for (int number = 0; number < parts.size(); number++) {
      byte[] values = parts.get(number);
      if (!hasFailed(values) && (values[0] & UNKNOWN_KEY) != 0) {
        PlanPart part = plan.parts().get(number);
        String type = part.keyColumns().getFirst();
        if (part.link() == null && !type.equals(plan.subject()) && !types.contains(type)) {
          types = Stream.concat(types.stream(), Stream.of(type)).toList();
        }
      }
    }
    return types;
  }

  /** The characters of all the texts among a part's values. */
  public static long textLength(byte[] part) {
    long length = 0;
    for (Bytes.Reader in = new Bytes.Reader(part); in.remaining() > 0; ) {
      int head = in.int8();
      if ((head & TEXT) != 0) {
        length += in.string().length();
      } else if (STATUSES[head & STATUS] == Status.PRESENT) {
        in.raw((head & WIDE) == 0 ? Long.BYTES : in.count());
      }
      in.raw((head & TIMED) == 0 ? 0 : 2 * Long.BYTES);
    }
    return length;
  }

  /** In place of the values of a part that is gone, where that must not fail a whole call. */
  public static byte[] gone() {
    return new byte[0];
  }

  /** The same for any other refusal of one key. From level 7. */
  public static byte[] refused(FurrowException refusal) {
    return new Bytes.Writer()
        .int8(REFUSAL)
        .string(refusal.code().name())
        .string(refusal.getMessage())
        .toArray();
  }

  /** Whether it is {@link #gone} or {@link #refused}. An evaluation that needs it throws. */
  public static boolean hasFailed(byte[] part) {
    return part.length == 0 || part[0] == REFUSAL;
  }

  private static FurrowException failureOf(byte[] part) {
    if (part.length == 0) {
      return FurrowException.gone("what this needs of another entity or time is gone");
    }
    Bytes.Reader in = new Bytes.Reader(part);
    in.int8();
    return new FurrowException(ErrorCode.valueOf(in.string()), in.string());
  }

  /** The values of a part whose key the request gives as null. */
  public static byte[] missing(PlanPart part) {
    return nulls(part, Status.MISSING.ordinal());
  }

  /**
   * The values of a part whose link has no key. One that is not available may well have had one.
   */
  public static byte[] unlinked(PlanPart part, PlanPart.Link link, byte[] ofLink) {
    int status = seek(ofLink, link.column()).int8() & STATUS;
    return STATUSES[status] == Status.NOT_AVAILABLE ? nulls(part, status) : missing(part);
  }

  private static byte[] nulls(PlanPart part, int head) {
    byte[] values = new byte[part.places().length];
    Arrays.fill(values, (byte) head);
    return values;
  }

  /**
   * The key that a link has among its part's values; null if no row can have its value as a key.
   */
  public static @Nullable EntityKey keyOf(PlanPart.Link link, byte[] values) {
    Bytes.Reader in = seek(values, link.column());
    int head = in.int8();
    if (STATUSES[head & STATUS] != Status.PRESENT) {
      return null;
    }
    if ((head & TEXT) == 0) {
      return (head & WIDE) == 0
          ? EntityKey.of(in.int64())
          : EntityKey.of(new BigInteger(in.sized()).toString());
    }
    byte[] text = in.sized();
    return text.length == 0 || text.length > EntityKey.MAX_BYTES
        ? null
        : EntityKey.of(new String(text, StandardCharsets.UTF_8));
  }

  /** A part's values, of which each is taken from another reading of it. */
  public static byte[] pick(PlanPart part, List<byte[]> byCalendar) {
    List<Bytes.Reader> readings = byCalendar.stream().map(Bytes.Reader::new).toList();
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    for (int calendar : part.calendarOf()) {
      byte[] values = byCalendar.get(calendar);
      int left = readings.get(calendar).remaining();
      readings.forEach(Gathered::skip);
      out.write(values, values.length - left, left - readings.get(calendar).remaining());
    }
    return out.toByteArray();
  }

  private static Bytes.Reader seek(byte[] values, int column) {
    Bytes.Reader in = new Bytes.Reader(values);
    for (int passed = 0; passed < column; passed++) {
      skip(in);
    }
    return in;
  }

  private static void skip(Bytes.Reader in) {
    int head = in.int8();
    if (STATUSES[head & STATUS] == Status.PRESENT) {
      in.raw((head & (TEXT | WIDE)) == 0 ? Long.BYTES : in.count());
    }
    in.raw((head & TIMED) == 0 ? 0 : 2 * Long.BYTES);
  }

  /** Copies each value to its place. One that was found through a link has the link's marks too. */
  void copyTo(Values values, List<PlanPart> planned) {
    if (parts.size() != planned.size()) {
      throw new IllegalStateException("the plan's parts were not gathered");
    }
    for (int number = 0; number < parts.size(); number++) {
      if (hasFailed(parts.get(number))) {
        throw failureOf(parts.get(number));
      }
      PlanPart part = planned.get(number);
      int marks = 0;
      if (part.link() instanceof PlanPart.Link link) {
        marks = seek(parts.get(link.part()), link.column()).int8() & (SIMULATED | DEGRADED);
      }
      Bytes.Reader in = new Bytes.Reader(parts.get(number));
      for (int place : part.places()) {
        copy(in.int8() | marks, in, values, place);
      }
    }
  }

  private static void copy(int head, Bytes.Reader in, Values values, int place) {
    if (STATUSES[head & STATUS] != Status.PRESENT) {
      values.setNull(place, STATUSES[head & STATUS]);
    } else if ((head & TEXT) != 0) {
      values.setText(place, in.string());
    } else if ((head & WIDE) != 0) {
      values.setWide(place, new BigInteger(in.sized()));
    } else {
      values.set(place, in.int64());
    }
    if ((head & TIMED) != 0) {
      values.setTimes(place, in.int64(), in.int64());
    }
    if ((head & SIMULATED) != 0) {
      values.markSimulated(place);
    }
    if ((head & DEGRADED) != 0) {
      values.markDegraded(place);
    }
  }
}
