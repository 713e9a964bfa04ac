# Running the tests side by side

## The problem

`.ci/run` took 40 minutes on 32 cores. Its steps ran in turn, so did Maven's modules, and 95 acceptance classes shared four forks.

We first ran every class in a process of its own and recorded its cost. All figures here are from 22 cores of a machine that other work kept at a load
of 35 to 190. Seconds are therefore inflated, by up to three times. CPU-seconds were 10 to 33% above those of three classes that we also ran on idle cores.

| | Jobs | Seconds, summed | CPU-seconds |
|---|---|---|---|
| Acceptance | 95 | 6,641 | 10,045 |
| The fault checker | 10 | 422 | 959 |
| Other Java tests | 184 | 1,303 | 2,285 |
| Protocol models | 1 | 120 | 344 |
| Python, without its nodes | 1 | 169 | 330 |
| The console, without its nodes | 1 | 207 | 83 |

So the run is bound by CPU: 14,000 CPU-seconds are 440 s of 32 cores. Our guess had been that a few long classes set the time. The longest, `BenchTest`,
took 389 s on the busy machine and the next 194 s, so we split none. Starting the longest first hides them.

## The design

| Option | Verdict |
|---|---|
| Maven with threads and more forks | Not built. A module's tests wait for those of the modules it depends on, so acceptance starts last. Forks know nothing of cost, nor of the other suites. |
| Two pinned cores for each class | Not built. A class uses from 0.5 to 3.8 cores, so most would idle or starve. Nodes with under two cores each also do without vectors, which would go untested. |
| Start a job when the machine looks idle | Not built. Beside other work it would fall to one job at a time, and no two runs would be alike. |
| **One queue, longest first, admitted by recorded mean use of cores** | Chosen. The record is only a hint, so a new class needs no entry. |

The first version let a job that fits overtake one that does not. That can leave the heaviest until last, so nobody overtakes now.
It also let classes with time limits take three quarters of the machine, which would have held back the longest of the others. They get half.

A JVM for each class costs 3 to 4 CPU-seconds, about 5% of the whole. In return no class depends on which ran before it.

## Where the CPU goes

In a sample of 45 s among the model tests, nodes had 77%, the tests' JVMs 13%, and the command line and `init` 10%. The two JIT compilers had 41% of all.
An idle node takes 7.5 CPU-seconds to start.

| Change | Gain by itself | Kept |
|---|---|---|
| Class archives for nodes and the command line | A node's start 7.2 to 4.9. Four classes, each run beside its control: 96 to 86, 128 to 109, 42 to 34, 44 to 30. | Yes, but not where a test has a time limit |
| The JVM's ahead-of-time cache in their place | A node's start 7.7 to 5.2, so no better | No |
| No verification of classes | None | No |
| The optimising compiler's thresholds ten times higher | 79 to 71, and 95 to 92 | No: little, and not how users run nodes |
| No optimising compiler in nodes | 79 to 57, and 95 to 71 | No: it turns the vector kernels off, so the tests would be weaker |
| One OpenMP thread in the Python tests | 330 on busy cores to 40 on idle ones; not measured apart | Yes |
| Brokers and single nodes shared among classes | Not measured | No: classes pause, kill and reconfigure them, and sharing would tie one class's result to another's |

Each gain is from one pair of runs.

## Reliability

- **Ports.** The timeline's tests chose a range by process id modulo 20, two other fixtures released a port from the outgoing range before using it,
  and Python's began at 21,000, inside the range of local clusters. Each suite now has its own range, and `TestPorts` holds a claim until its process ends.
- **`WrongStatusTest`** was the only test of 2,178 to fail in the first run. Its three new nodes stalled, lost their leader, and rightly answered 503 where it
  expected 401. It now waits until the node is in touch. Starts are also spaced by up to 1.5 s, since new clusters are what takes most cores.
- **`mvn --quiet` hides Error Prone's warnings** and still fails on them. `scripts/lint` sets the log level instead.
- A second run, at a load near 190, was stopped after 106 of 303 jobs. One of `BenchTest`'s commands passed the five minutes that `Cli` allows.
- No test is ever retried.

## The whole run

Replaying the first run's costs through the scheduler predicted 10 to 12 minutes on 32 cores. `.ci/run` in a fresh clone took 706 s on 32 nearly idle cores, from 2,402,
and 919 s on 22 cores beside other work.

The first of those failed once: a test replaced the amount `7.00` in a record's text, and also hit the seconds `37.008` of its time. Three other tests
could have done the same, and all now match the colon before the amount.

## Two cores

There the jobs run nearly one at a time. Replaying the recorded costs through the scheduler gives 150 minutes, from inflated seconds; the CPU time alone is about 90.
[`ShortMixTest` still fails there](short-mix-on-two-cores.md).

## On two cores

`./furrow test` of `ae1a9dd9` ran for 130 minutes on two cores of a busy machine, and was stopped after the 163 longest of its 369 jobs. Two failed:
[the short mix](short-mix-on-two-cores.md), which paused writes for 7.9 s, and `RollingUpgradeTest`, which paused them for 3.8 to 6.6 s and left nightly runs unanswered. Both refused some scores. No value was wrong.
