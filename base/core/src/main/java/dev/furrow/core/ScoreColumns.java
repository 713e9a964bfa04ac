package dev.furrow.core;

/** The columns that a score set adds, beside two of {@link TrainingColumns}. */
public final class ScoreColumns {
  public static final String SCORE = "score";
  public static final String UNKNOWN_ENTITY = "_unknown_entity";

  /** Why a row has no score. */
  public static final String REFUSAL = "_refusal";

  public static final String REASONS = "reasons";

  private ScoreColumns() {}
}
