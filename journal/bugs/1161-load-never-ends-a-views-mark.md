# A load never ended the mark of a view's row that was dated back

**Found by** a tester (a model).

**How it showed.** A row was dated back from a time that another had. After the load that the guide asks for, the value was right, but stayed `degraded`. Without `keyed_by_row`, two rows out of order were enough.

**Cause.** The fix of 1051 took any batch's row at the old time for the one that had moved. A view's rows have no ids, so it may be another.

**Fix.** A batch that is published after the move ends the mark if another key's last record has that time, or nobody has said that keys name rows.

**Not chosen.** Letting every later batch end it would serve an older export's row plain. So a neighbour that the topic never had must be sent again.

**Tests.** `TopicMishapsTest.aLaterLoadEndsTheMarkAtATimeThatAnotherRowMayHave`, with `aLoadOfAnOlderExportLeavesARowThatWasDatedBackMarked` as its limit.

**Cost.** Such an entity's reads go on listing its records.
