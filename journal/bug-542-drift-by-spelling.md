# `drift` passed or failed a text feature by its spelling

**Found by** a tester (a model), in plain use.

**How it showed.** Three texts went from 91%, 8.5% and 0.5% to 91%, 0% and 9%. As `RENT`, `OWN` and `OTHER` they got a PSI of 0.818, and as `web`, `branch` and `broker` 0.

**Cause.** Text was binned by the deciles of its hashes, so texts of under a tenth shared a bin by chance. Some, such as `AP` and `B1`, even shared a hash.

**Fix.** `TextDrift` orders up to ten texts by how common they are. Among any number, it also gives a bin to each text whose share moved by more than chance explains
(a G-test, in which an entity counts once however many rows it has). A second hash tells colliding texts apart.

**Rejected.** A bin for every text, whose noise would fail sound models (see bug 462). And a hash that scatters: `Arrays.hashCode` keeps short codes in order, which lets the deciles see a shift between regions
of postcodes. That order is also why `s0` to `s999` against `s1000` to `s1999` get a PSI of 8.28: every longer text is in the top bin, as the numbers would be.

**Test.** `TextDriftTest.aRareTextThatTakesAnothersPlaceFails`, and three cases in `MeasuresTest`. Both rules were also run on random samples, with 2 to 5,000 texts and 100 to 5,000 entities:

| Share with a PSI over 0.2 | Before | After |
|---|---|---|
| 81,000 pairs without drift, also with repeated entities and with households | 8.9% | 8.5% |
| Of those, 1,000 entities or more against 500 or more | 2.3% | 2.3% |
| 11,438 pairs with a true PSI of 0.3 or more | 84% | 88% |

**Cost.** A live sample's row has one more number. With over ten texts, a shift too small for any one text to stand out is still seen or missed by spelling.
