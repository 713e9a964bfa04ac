package dev.furrow.bench;

import java.util.List;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads an option's value as the constant that prints so. */
abstract class EnumName<E extends Enum<E>> implements ITypeConverter<E> {
  private final List<E> constants;

  EnumName(E[] constants) {
    this.constants = List.of(constants);
  }

  @Override
  public E convert(String text) {
    return constants.stream()
        .filter(constant -> constant.toString().equals(text))
        .findFirst()
        .orElseThrow(() -> new TypeConversionException("use one of " + constants));
  }
}
