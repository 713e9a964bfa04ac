package dev.furrow.replication.protocol;

import dev.furrow.catalog.shards.Cut;
import dev.furrow.core.Bytes;
import dev.furrow.core.FurrowException;
import java.util.ArrayList;
import java.util.List;

/** The wire format of a bundle of messages, for any mix of shards. */
public final class MessageCodec {
  private static final int VERSION = 1;
  private static final int APPEND = 1;
  private static final int PROBE = 2;
  private static final int ACK = 3;
  private static final int FETCH = 4;
  private static final int SUPPLY = 5;
  private static final int OFFER = 6;

  private MessageCodec() {}

  /** An upper bound on a message's encoded size. It is exact for appends, which so need no copy. */
  public static int sizeOf(Message message) {
    if (message instanceof Message.Append(int shard, Entry entry)) {
      int length = entry.payload().length;
      return Bytes.varintBytes(shard)
          + 1
          + Bytes.varintBytes(entry.epoch())
          + Bytes.varintBytes(entry.position())
          + Bytes.varintBytes(length)
          + length;
    }
    return 48
        + switch (message) {
          case Message.Supply supply ->
              supply.entries().stream().mapToInt(entry -> entry.payload().length + 32).sum()
                  + 32 * supply.cuts().size();
          default -> 0;
        };
  }

  public static byte[] encode(List<Message> messages) {
    Bytes.Writer out = new Bytes.Writer(1 + messages.stream().mapToInt(MessageCodec::sizeOf).sum());
    out.int8(VERSION);
    for (Message message : messages) {
      out.varint(message.shard());
      switch (message) {
        case Message.Append m -> write(m.entry(), out.int8(APPEND));
        case Message.Probe m -> out.int8(PROBE).varint(m.epoch()).varint(m.position());
        case Message.Ack m -> out.int8(ACK).varint(m.epoch()).varint(m.position());
        case Message.Fetch m ->
            out.int8(FETCH).varint(m.after()).varint(m.through()).varint(m.timedThrough());
        case Message.Supply m -> {
          out.int8(SUPPLY).varint(m.entries().size());
          m.entries().forEach(entry -> write(entry, out));
          out.varint(m.cuts().size());
          m.cuts().forEach(cut -> out.varint(cut.from()).varint(cut.to()).int64(cut.time()));
        }
        case Message.Offer m -> out.int8(OFFER).varint(m.position());
      }
    }
    return out.finish();
  }

  public static List<Message> decode(byte[] bytes) {
    Bytes.Reader in = new Bytes.Reader(bytes).expectVersion(VERSION, "a replication message");
    List<Message> messages = new ArrayList<>();
    while (in.remaining() > 0) {
      messages.add(read(in.count(), in.int8(), in));
    }
    return messages;
  }

  private static Message read(int shard, int kind, Bytes.Reader in) {
    return switch (kind) {
      case APPEND -> new Message.Append(shard, readEntry(in));
      case PROBE -> new Message.Probe(shard, in.count(), in.varint());
      case ACK -> new Message.Ack(shard, in.count(), in.varint());
      case FETCH -> new Message.Fetch(shard, in.varint(), in.varint(), in.varint());
      case SUPPLY -> readSupply(shard, in);
      case OFFER -> new Message.Offer(shard, in.varint());
      default -> throw FurrowException.badInput("unknown kind of replication message: " + kind);
    };
  }

  private static Message readSupply(int shard, Bytes.Reader in) {
    List<Entry> entries = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      entries.add(readEntry(in));
    }
    List<Cut> cuts = new ArrayList<>();
    for (int left = in.count(); left > 0; left--) {
      cuts.add(new Cut(shard, in.varint(), in.varint(), in.int64()));
    }
    return new Message.Supply(shard, entries, cuts);
  }

  private static void write(Entry entry, Bytes.Writer out) {
    out.varint(entry.epoch()).varint(entry.position()).sized(entry.payload());
  }

  private static Entry readEntry(Bytes.Reader in) {
    return new Entry(in.count(), in.varint(), in.sized());
  }
}
