# Spark's writer missed a collated `DELETE`, and a field that was added during its shuffle

**Found by** a tester (a model), with real Spark.

**Causes.** The writer knew a text column by its type's name, which a collation changes. It read the table's definition before the shuffle and began the load after it, so the load covered an optional field whose column it had ignored.

**Fix.** A text is any `StringType`, though a collated key or id is still refused, since its repeats need not be sorted next to each other. The tasks get the definition that is read after the load has begun. That costs one more call for each job.

**Tests.** `SparkWriterTest.aCollatedTextIsAText` and `aFieldThatIsAddedDuringTheShuffleIsRead`.
