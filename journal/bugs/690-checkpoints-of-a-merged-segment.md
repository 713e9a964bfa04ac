# Checkpoints of a merged segment counted as damaged

A fault run with rounds of two seconds logged "the checkpoints of segment … are damaged" three times, and one nightly check reported a mismatch.

A merge deletes its inputs at once, and keeps them mapped for their last readers. It does not keep their checkpoints. One that had been unmapped
to make room was then missing, which counted as damage. The run allows 24 mappings, and a real node up to 16,384. The read folds the rows instead,
so no answer changes. A test shows this cause. The run's warnings named none, and now they do.

| Option | Verdict |
|---|---|
| Keep the checkpoints mapped too | Up to 16 more mappings for each segment, for files that no reader needs |
| Close them at the merge | Reads under way lose them even when they are mapped |
| **A segment knows that it is retired, and then a failed read is no damage** | Chosen. A bad checksum or a wrong value still counts. |
