# Longer runs of the tests of every way in

No run found a wrong value. They fall well short of thousands of seeds: on a busy machine, a seed of the Java test took about a minute of CPU, and one of the models' two minutes in all.
All ran on commit f8ac3279.

| Test | Seeds | Outcome |
|---|---|---|
| `EveryWayInTest` | 1 to 11, and 100 to 107 | Passed |
| | 12 to 51 | No result: the runner ended it at its limit of 30 minutes |
| | 52 to 86, and 108 to 113 | No result: stopped for lack of time |
| `test_every_way_in.py` | 1 to 103 | Passed |
| | 104 to 1,033 | Stopped for lack of time after 41,615 of about 69,000 cases, which all passed |
| `test_every_model.py` | 1 to 15 | Passed |
| | From 100 | Stopped for lack of time after 1,947 cases, or about 19 seeds, which all passed |
