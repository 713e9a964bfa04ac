package dev.furrow.archive;

import dev.furrow.core.ErrorCode;
import dev.furrow.core.FurrowException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The archive is away, refuses, or has lost something. Nothing is wrong with the node. */
public final class ArchiveException extends FurrowException {
  private static final long serialVersionUID = 1;

  public ArchiveException(String message, @Nullable Throwable cause) {
    super(ErrorCode.UNAVAILABLE, message, List.of(), cause);
  }

  public static ArchiveException unlabelled() {
    return new ArchiveException(
        "the archive is unavailable: it lacks its object %s, so this node sees an unmounted folder or another store than the one that was set; if only that object was deleted, put an empty one back"
            .formatted(ObjectStore.LABEL),
        null);
  }
}
