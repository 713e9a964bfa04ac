package dev.furrow.features.fold;

/** Ends a fold that was {@linkplain Partials#stopAtManyGroups told to}, for a live one to go on. */
public final class ManyGroups extends RuntimeException {
  private static final long serialVersionUID = 1;

  ManyGroups() {
    super(null, null, /* enableSuppression= */ false, /* writableStackTrace= */ false);
  }
}
