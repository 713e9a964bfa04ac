package dev.furrow.core;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Joins the parts of a composite key into one, such as {@code 7|9}. A bar or a backslash within a
 * part follows a backslash, so no two lists of parts give one key. Part of the storage format.
 */
public final class CompositeKey {
  public static final int MAX_PARTS = 4;

  private final byte[] bytes;
  private int length;

  /** A buffer for any number of keys of so many parts, one after another. */
  public CompositeKey(int parts) {
    bytes = new byte[parts * (2 * EntityKey.MAX_BYTES + 1)];
  }

  /** The name of the entity type that has these parts. */
  public static String typeOf(List<String> columns) {
    return String.join("|", columns);
  }

  /** Null if a part is, or if the whole is too long for any row to have. */
  public static @Nullable EntityKey of(List<@Nullable EntityKey> parts) {
    if (parts.size() == 1) {
      return parts.get(0);
    }
    CompositeKey key = new CompositeKey(parts.size());
    for (EntityKey part : parts) {
      if (part == null) {
        return null;
      }
      key.add(part.bytes(), 0, part.bytes().length);
    }
    return key.length > EntityKey.MAX_BYTES
        ? null
        : EntityKey.ofCanonical(Arrays.copyOf(key.bytes, key.length));
  }

  /** The reverse of {@link #of}, for a key of so many parts. */
  public static List<EntityKey> partsOf(EntityKey key, int count) {
    if (count == 1) {
      return List.of(key);
    }
    List<EntityKey> parts = new ArrayList<>(count);
    Bytes.Writer part = new Bytes.Writer();
    byte[] whole = key.bytes();
    for (int i = 0; i <= whole.length; i++) {
      if (i == whole.length || whole[i] == '|') {
        parts.add(EntityKey.ofCanonical(part.toArray()));
        part.clear();
      } else {
        i += whole[i] == '\\' && i + 1 < whole.length ? 1 : 0;
        part.int8(whole[i]);
      }
    }
    return parts;
  }

  public void clear() {
    length = 0;
  }

  /** Appends a part that is a canonical key by itself. */
  public void add(byte[] part, int offset, int count) {
    if (length > 0) {
      bytes[length++] = '|';
    }
    for (int i = offset; i < offset + count; i++) {
      if (part[i] == '|' || part[i] == '\\') {
        bytes[length++] = '\\';
      }
      bytes[length++] = part[i];
    }
  }

  /** Not copied; the key is its first {@link #length} bytes. */
  public byte[] bytes() {
    return bytes;
  }

  public int length() {
    return length;
  }
}
