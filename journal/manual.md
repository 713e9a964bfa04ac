# The manual

**Problem.** The manual had grown to 73,700 words in 46 flat pages. Each fix had added its branch as a sentence, so the page on streaming alone had 4,400 words.
No test ran any page's commands, not even the README's.

**Division.** The pages for tasks had 27,500 words. Rewritten as a task, an example and its limits, they came to 12,900, examples included.
About 2,750 words of exact rules went to `reference/`, and mechanisms to `internals/`. Tables of HTTP bodies and Python signatures were dropped, since `openapi.json` and the typed client have them.
The first plan was to put the rare rules in `internals/` to meet the budget. That proved needless, and a user who meets one of them needs it.

**Testing the examples.** Only the last option was built.

| Option | Verdict |
|---|---|
| Tests that repeat the commands | They drift from the page. |
| Scripts in `examples/`, included in the pages | Needs a build step for the docs. |
| A cluster for each guide | The first model takes about 16 s, and there are 24 guides. |
| Type the page's own `console` blocks into one bash | Chosen. Three classes share a cluster each, and take 82 to 106 s and 230 CPU-seconds together on a busy machine. |

Sharing a cluster forces each guide to use names of its own, which a reader who takes them in any order needs too.

**Not run:** the Spark snippet, since the tests have no PySpark; `pip install`; Kubernetes; and the restore from S3.
