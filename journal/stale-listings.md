# Listings on a node that is cut off

A node that was out of touch with the registry gave its audit log and gate results with a 200, up to 14 s old. So did its models, manifests, monitors, tokens and catalog.
Each route had to remember to ask for a barrier, and about half did.

| Option | Verdict |
|---|---|
| A barrier in each of those | The next route would forget it too. |
| Answer while the node's proof is under a second old | Free, but a change is acknowledged after 250 ms without a silent node, and `/v1/models` shows who holds an alias. |
| Add an `as_of` to each listing | Nobody would look at it. |
| **A barrier before every GET that needs a token, unless the route opts out** | Chosen. It costs a listing one tick. |

The barrier was first inside the call's turn. A turn lasts 10 ms, so it would have run out during the wait, and the work after it would have had no limit. It now comes before.
`furrow status` lists streams from the catalog, and now gives the rest without them.

`SickNodeTest` asks a node on the small side of a split for every GET in the OpenAPI document, and names those that may answer.
