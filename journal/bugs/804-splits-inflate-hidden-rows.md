# After splits with restarts, copies counted too many hidden rows

**Who found it.** A tester (a model).

**How it showed.** Three nodes gave 13,972, 12,373 and 8,257 for 8,257 rows.

**Cause.** A child that replays its ancestors' log knew only its own split. A lower half so counted what an ancestor had given up as an upper half.

**Fix.** `Heritage` also has the closing position of the last such split. Counts that are already too high stay so.

**Test.** `ShardHostTest.grandchildrenThatReplayTheirAncestorsLogCountEachHiddenRowOnce`.
