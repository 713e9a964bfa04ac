# Scoring trees in Java

## The problem

A third of `harrow`'s models are 200 trees of depth 6. ONNX Runtime took 9.1% of the nodes' CPU for them: 49 µs a request, or 150 a call.
Each model also cost a child process whenever a node started, 25 s for twenty. Old decisions must replay, so no bit of a score may change.

## What is taken

One ensemble over floats or doubles, for one target or two classes, whose output passes only through `Identity`, `ZipMap` or a product with 1.
That covers the tests' exports of XGBoost, LightGBM and a scikit-learn forest, and LightGBM as Furrow's Python client exports it. The rest stays with the runtime:

| Left to it | Why |
|---|---|
| Splits on categories | It merges chains of `BRANCH_EQ` into sets, by a test of equal subtrees that ignores where nulls go. |
| More classes, averages, softmax, probit, two base values | Each has rules of its own, and some differ between its versions. |
| Pipelines, and the guard against nulls that Python's client adds | They are other operators. |

Three things decide the bits. Sums go in the order of the trees, in the input's type, with the base last. A classifier's weights count as log-odds
only if one is negative. The logistic function calls the C library's `expf`, so Java calls that too.

We read the source of earlier versions, not 1.28's. The evidence for 1.28 is `TreeModelTest`, which compares random ensembles on ties, neighbours, nulls, zeros of both
signs, subnormals and infinities. 2,000 ensembles were drawn for the final layout. Over three quarters were taken, and none differed in 500 rows. Run it with `-Dfurrow.ensembles=5000` before changing the runtime's version.

A new file is still tried in a child, so that the same files are accepted as before. One that has held an alias is not: twenty load in 1.9 s on one thread.

## The layout

Median µs a call, twenty models, one run each on a busy machine:

| | One model | Twenty by turns | After 1 MB of other work | After 8 MB |
|---|---|---|---|---|
| 16 bytes a node, tree after tree, 32 trees at once | 6.5 | 16.6 | 28.4 | 33.5 |
| **8 bytes a node, level after level, 128 at once** | 2.0 | 2.5 | 6.5 | 12.2 |

We guessed 5 µs for the first, and a node took about 55: its trees are never in the caches, and the loop was too long for many misses to overlap.
That layout is commit `874b3b59`. The second compares doubles as floats, and looks at the exact threshold only on a tie.

In the nodes, trees went from 49 µs a request to 20 and then 7, or about 20 a call. The floor is 2 a call, and the rest is cache misses.
Nodes of 4 bytes would touch a fifth fewer lines, but would need a search for each feature first. We did not build that.
