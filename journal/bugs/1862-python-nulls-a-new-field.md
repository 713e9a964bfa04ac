# Python stored nulls for a field that was added while its call ran

**Found by** a tester (a model). A load of a reader gave a plain sum of 0 for 9,000.

**Cause.** The client read the definition once, and sent each undeclared column as nulls under its name. A node that knew the field by then took those for meant.

| Option | Verdict |
|---|---|
| Send every column's values | A wide frame would cost many times as much, its other columns would leave the machine, and some have no type that a node takes. |
| Have the node treat the column as left out | An optional field would still read as a plain null. |
| Say how many fields the writer knew | Chosen. `known_fields` is a parameter of the media type, which earlier nodes ignore. |

**Fix.** A node refuses rows that name a field beyond `known_fields`, and says to send them again. A load that began before the field is not refused, since it does not cover it. The client also reads the definition anew after each part of a stream, which is one call for each 32 MB.

**Tests.** `test_a_field_that_is_added_while_a_stream_starts_gets_its_values` and `test_no_null_is_sent_for_a_field_that_is_added_later_still`.
