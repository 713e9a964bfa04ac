package dev.furrow.core;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.furrow.core.rows.TwinIds;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A field that names other entities: it is declared a key of their type, or has that name. A row
 * loses an erased key in a field, and goes whole with one in its {@linkplain #ID id}.
 */
public record KeyField(int index, FieldType type, String entityType) {
  /** The index of a source's id, whose values are given as texts. */
  public static final int ID = -1;

  /**
   * That of a mirrored view's id. Only its stamps have it, so the view's rows keep their values.
   */
  public static final int VIEW_ID = -2;

  /** As {@code key_of}, an owner's word that a field's values are no keys. */
  public static final String NO_KEYS = "none";

  public boolean isId() {
    return index < 0;
  }

  /** Those among a table's fields that name one of some types. */
  public static List<KeyField> among(List<Field> fields, Set<String> entityTypes) {
    List<KeyField> found = new ArrayList<>(0);
    for (int index = 0; index < fields.size(); index++) {
      Field field = fields.get(index);
      String named = field.keyOf() == null ? field.name() : field.keyOf();
      if (entityTypes.contains(named) && canHoldKeys(field.type())) {
        found.add(new KeyField(index, field.type(), named));
      }
    }
    return found;
  }

  public static boolean canHoldKeys(FieldType type) {
    return type.numeric() || type.equals(FieldType.STRING);
  }

  /**
   * The last erasure, by an instant, of the entity that a value names, or {@link Times#BEGINNING}.
   *
   * @param value a text, or a number in the form that {@link FieldType} describes
   */
  public long erasedAt(ErasedKeys keys, @Nullable Object value, long asOf) {
    String text = value instanceof Long bits ? spell(type.box(bits)) : (String) value;
    if (text == null || text.isEmpty()) {
      return Times.BEGINNING;
    }
    text = isId() ? TwinIds.declared(text) : text;
    byte[] bytes = text.getBytes(UTF_8);
    int length = EntityKey.canonicalLength(bytes, 0, bytes.length);
    return keys.hasPlaceOf(EntityKey.hash(bytes, 0, length)) && bytes.length <= EntityKey.MAX_BYTES
        ? keys.erasedAt(entityType, EntityKey.of(text), asOf)
        : Times.BEGINNING;
  }

  private static String spell(Object number) {
    if (number instanceof Double real && Double.isFinite(real)) {
      return new BigDecimal(real).toPlainString();
    }
    return number instanceof BigDecimal exact ? exact.toPlainString() : number.toString();
  }
}
