# A portfolio lost keys to a view's retention

**Found by** a tester (a model).

**How it showed.** After a purge, `score-set --all VIEW` at a committed instant had 5 of its 10 borrowers, and no refusal.

**Cause.** The listing counted on each key's kept row. That may be later than the instant, or have been reverted since.

**Fix.** `ExpiredKeys` adds the keys whose notes say that a row which is gone was visible then, or may have been. It reads the notes last, as a read does. Such a key's row is refused.

**Left.** Where the note can't tell, a key is listed that may not have been there. Its row is refused too, unless the model does not read the view.

**Test.** `UnpurgedTwinTest`. It also found that a first attempt judged a view's rows at their last acceptance, and so missed the loads and reverts between that and the purge.

**Cost.** A page of a view with a retention also walks its notes.
