# The baseline

Later versions are measured against the baseline, commit `e765d08c619d`. The goal for it was 10,000 requests/s and 75,000
events/s at p99 <= 15 ms on three nodes of 4 cores and 8 GiB, with no wrong answer.

```sh
./furrow bench --node-cores 4 --node-memory 8
```

The machine was an otherwise idle virtual one, with 32 AMD EPYC cores and 125 GiB, on JDK 25. Its page cache held all the data,
about 6 GB a node; 8 GiB only sized the nodes' heaps. Each run set up a fresh cluster with seed 1, and the two collectors took
turns. The commit's own default is G1; `FURROW_NODE_JAVA_OPTS=-XX:+UseZGC` chose the other.

| Collector | p50 ms | p99 ms | p99.9 ms | Longest ms | Requests per CPU-second | Freshness p99 ms |
|---|---|---|---|---|---|---|
| G1 | 0.62 | 5.98 | 13.40 | 49 | 1,936 | 60 |
| G1 | 0.64 | 5.50 | 10.22 | 47 | 1,903 | 62 |
| G1 | 0.67 | 5.91 | 10.61 | 34 | 1,858 | 65 |
| ZGC | 0.57 | 2.80 | 8.49 | 39 | 1,996 | 71 |
| ZGC | 0.68 | 4.41 | 12.96 | 58 | 1,792 | 78 |
| ZGC | 0.63 | 3.52 | 11.41 | 52 | 1,879 | 71 |

Every run held 10,011 requests/s, 75,000 events/s and a backfill of 20,000 rows/s for the measured minute, with no miss, no
backlog, and none wrong of 1,202 answers checked.

## The collector

ZGC's p99 was lower in every run, by 40% at the median, for the same CPU. It cost about 10 ms of freshness at p99, for a reason
not looked into. Scoring comes first, so nodes with a heap of 2 GiB or more have used ZGC since. Smaller heaps were not measured
and keep G1.

## What went worse

- The first full run, a quarter of an hour earlier (`8b74714`), missed: p99 was 39 ms. G1 paused for up to 55 ms, copying the
  memory tables again and again (see [storage](storage.md)). Other work shared the nodes' cores in that run, so the two causes
  cannot be told apart.
- In all six runs above, the first five seconds of the warm-up had 362 to 2,611 misses. The nodes said they were ready, but
  neither they nor the driver had yet compiled the scoring path.

## Where the time went

In the run of `8b74714`, a node used 0.7 cores for HTTP and scoring, 0.3 for replication and its log, 0.1 for Kafka, and 0.15 for
applying and flushing rows. Evaluating features was 56% of the samples in Java code: merging checkpoints 15%, filters 10%,
decoding columns 9%, and stored values 7%.
