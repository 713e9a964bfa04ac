# Python's pieces were too large for a wide table

**Who found it.** A tester (a model).

**How it showed.** 30,000 rows of 4 columns, into a source with 900 optional fields, got `too_large`.

**Cause.** The client counted the frame's columns, and the node the table's.

**Fix.** The client counts whichever are more.

**Tests.** `test_a_narrow_frame_fits_a_wide_table`.

**Cost.** Such a frame takes more requests.
