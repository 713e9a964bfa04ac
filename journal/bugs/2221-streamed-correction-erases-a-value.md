# A streamed correction erased the optional value that it left out

**Found by** a tester (a model), as what [1582](1582-advice-blanks-other-columns.md) and [1864](1864-batch-erases-unseen-values.md) left. A payment of 9,000 came again with another `type` and no `amount`, and the greatest amount was a plain 100.

**Cause.** Only batches, and fields that an upgrade had made optional, were compared with the row that they replace.

**Fix.** From level 7 both of those checks take every field of the table's `optional`. A post is refused, also if the value is in an earlier row of the same call. A record can't be refused by its shard, so it marks its row until a whole one comes.
A view's row of a later time may still leave the field out, since it corrects nothing.

The tester's script then still failed for a load in which another row had the field, since only columns that a whole chunk lacked were reported. Now any is, and the comparison at publishing answers for it, with no look-up.

**A producer that can't send nulls** would have its true corrections marked for good, and no record tells it from one that sends only what changed. So the topic's own `optional`, under `kafka`, stays the owner's word that a field which is left out is null. Those records are not looked up, and `harrow` is such a topic.

| Not chosen | Why |
|---|---|
| Keep the stored value | A read would merge versions by column, and so would every summary. |
| Look up the records under `kafka.optional` too | Late events, 0.8% of `harrow`'s, would read the disk on the thread that applies the log. |

**Left.** A plain source's record is compared only with what was stored in the last two days. A record that leaves one field out is also marked if it nulls another on purpose.

**Tests.** `test_left_out.py`; `TopicMishapsTest.soIsOneThatBlanksAnyOptionalField…`.

**Cost.** A post with such rows asks their shards first, which is one more round trip for each 2,048 of them, and needs the archive if their times are there. Such a record costs each copy one look-up. Neither was timed.
