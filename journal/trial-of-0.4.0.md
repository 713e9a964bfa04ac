# Trying 0.4.0 as a new user

A model played a fraud team, a model-risk officer and a team on call, from the release and its manual alone. It used three nodes with TLS, a broker, Keycloak over https and Chromium.
Ten features of 200 labels matched pandas, 600 scores replayed through a canary, and none of 3,203 failed while the authority was replaced.

| Found | Cause | Now |
|---|---|---|
| A token read from a file failed in Python, and the error quoted it | httpx refuses a header with a newline, and prints it | Stripped and checked first, as in Java |
| The console showed a sum of the newest 3 as `sum(amt) over 7d`, and no `p`, `via` or `ago` | Its formula predates them | Shown |
| `SimpleImputer(add_indicator=True)`, or one with an empty column, failed with a mismatch of shapes | Both converters took the output to be as wide as the input | Converted |
| The features that `register` takes could not build their own training set | `categories` was only for manifests, so users mapped texts by hand, which can skew | Python maps them. A test compares that with the cluster's own set. |
| `apply` of a dict could not hold a `datetime` | Plain `json.dumps` | The client's own encoder |
| Every 403 advised making a token, even where `readers` was the cause | One hint for the whole code | Dropped |
| A refused first rollback did not name `withdraw` | The message predates it | Named |

Mapping categories on the server would serve the command line too, but needs a new spelling of features. There, `--model` already gives the indexes.

## Times

Single runs on shared and overloaded cores, so only the ratios mean much.

| Call | Small | Large |
|---|---|---|
| Import from Python | 5,000 flat rows, 0.6 s | 200,000 with paths, 15 to 17 s |
| Import from Parquet or CSV | | 200,000, 2.4 to 5.7 s |
| Training set from Python, ten features of four entity types | 100 labels, 0.4 s | 100,000, 11 s |
| Gate run from Python | 3,000 rows, 1.2 s | 100,000, 15 s |
| Score set of 600 trees from Python | 600 keys, 0.3 s | 300,000 rows of 5,000 keys, 1.8 s |
| The same from the command line, on colder nodes | 2.3 s | 4.9 s |

The worst gap is Python's import, which sends JSON one piece at a time. It was not profiled or changed.
