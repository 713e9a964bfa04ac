package dev.furrow.cli;

import dev.furrow.core.FurrowException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.Objects;
import java.util.stream.Stream;

/** Turns a failure into a message that says what to do next. */
final class Advice {
  private Advice() {}

  static FurrowException explain(Throwable failure) {
    FurrowException known =
        switch (failure) {
          case UncheckedIOException wrapper -> ofFile(Objects.requireNonNull(wrapper.getCause()));
          case IOException io -> ofFile(io);
          default -> FurrowException.of(failure);
        };
    if (Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
        .anyMatch(OutOfMemoryError.class::isInstance)) {
      return add(
          known, "The command ran out of memory. Give it more, as with FURROW_JAVA_OPTS=-Xmx1g.");
    }
    return switch (known.code()) {
      case UNAUTHENTICATED -> add(known, "Set FURROW_TOKEN to a token of this cluster.");
      case STALE -> add(known, "See what lags with: furrow status");
      case OUTCOME_UNKNOWN -> add(known, "It may have taken effect; check before you repeat it.");
      default -> known;
    };
  }

  static FurrowException add(FurrowException failure, String advice) {
    return new FurrowException(
        failure.code(), failure.getMessage() + "\n" + advice, failure.reasons(), failure);
  }

  private static FurrowException ofFile(IOException failure) {
    return FurrowException.badInput(
        switch (failure) {
          case NoSuchFileException missing -> missing.getFile() + " does not exist";
          case AccessDeniedException denied -> "no permission to use " + denied.getFile();
          case FileAlreadyExistsException taken -> taken.getFile() + " is a file, not a folder";
          default -> Objects.requireNonNullElse(failure.getMessage(), failure.toString());
        });
  }
}
