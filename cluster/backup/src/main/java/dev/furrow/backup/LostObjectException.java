package dev.furrow.backup;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;

/** The archive answers, but lacks something that some instants need. */
final class LostObjectException extends FurrowException {
  private static final long serialVersionUID = 1;

  final String what;

  LostObjectException(String what) {
    super(
        ErrorCode.REFUSED,
        "the archive has lost or damaged "
            + what
            + "; put it back from a copy, or restore another instant");
    this.what = what;
  }
}
