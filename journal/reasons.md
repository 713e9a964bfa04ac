# Reasons for a score

A declined borrower is owed reasons, and `explain` had shares only for linear models.

| Option | Verdict |
|---|---|
| TreeSHAP | Only for trees, and needs the training rows' counts at each node, which an ONNX export lacks. |
| Score again with each code's features at a baseline | Chosen. It needs nothing of the model, replays bit for bit, and can be checked with two scores. It costs a run of the model for each code. |

- **`adverse` has no default.** The wrong one gives a borrower's strengths as the reasons for a refusal, and nothing would show it.
- **Weights count as values.** Manifests are open to every token, so a linear weight gives the feature back exactly. Reasons therefore need `readers`, are logged as disclosures,
  and are left out of a search of decisions for others. Checking only the coded features was rejected: the score and the weights together give the sum of the rest.
- **A version without reasons refuses a request for them,** since an empty list would read as "nothing was adverse". A caller's requests with and without reasons are rehearsed apart.
- **A hundred runs of a 1 ms model would hold an event loop,** so after 2 ms the request starts over on a thread that yields, as a long read does.

Ten codes on a logistic model of 20 features took a score set of 2 M keys from 2.9 s to 3.9 s.
