# A padded key lost its spaces if the header was padded too

**Found by** an engineer (a model), as what [1581](1581-keys-that-train-as-zeros.md) left. A `CHAR` key in an aligned CSV file became another key than the same one in JSON.

**Cause.** Spaces on a side where the header had some passed for layout. But a tool that aligns its columns pads a `CHAR` key and a plain one alike.

**Fix.** Spaces after a key or an id are layout only if its column's name has just as many, as in `7 , fee`. Any others need `--spaces`.

**Left.** A text field in such a file still loses its spaces, and so does a key if every one has just as many as the name.

**Test.** `TextFilesTest.refusedWithLineAndCause`.

**Cost.** An aligned file with keys on the left of their column needs `--spaces drop`.
