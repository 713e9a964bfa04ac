# Nested values passed none of the checks

**Found by.** A tester (a model).

**Showed.** In nested columns, a rounded 32-bit key or amount was stored, from Python and Java. A time lost its zone. In a JSON file, `"-999.00"` got past `--null=-999`,
and a folder filled the file's own null.

**Cause.** Each of those checks looked for a column by its name at the top of a row.

**Fix.** Python makes a frame flat before it converts or checks anything, in `_paths`. A dict that lacks a required name is now refused, as in JSON. In Java, `JsonPlaces`
finds a value's cell for the client's floats, the node's check of them, and a file's nulls.

**Tests.** `test_every_way_in.py`, `EveryWayInTest` and `PathsTest`.

**Cost.** Python takes dicts apart itself, which is slower than Arrow. A JSON file allocates a small list for each text.
