# Rotating and supplying certificates

**Problem.** `init` made one authority for 20 years, and its key lay on every node. Each node certified itself at its start and trusted only that authority.
Nothing could replace it short of a restore into a new cluster, and a lender's own authority could not be used. Ratis runs over the nodes' own links, so there are just two users of TLS: the peer port and the HTTP port.

| Question | Option | Verdict |
|---|---|---|
| When a change counts | Reload when files change | Not built. Open links would have to be cut for a dropped authority to mean anything, and half-copied files told from bad ones. |
| | At the next start | Chosen. Restarts one at a time are already promised to cost no answer. A move takes three rounds of them. |
| Where the state lives | The registry | Not built. It could check that every node has taken a step, but a node needs its certificate to reach the registry, and keys would enter backups. |
| | Loose PEM files, named by options | Not built. A bad file would be found only after the node had been stopped. |
| | The identity folder, through a command that checks first | Chosen. Two optional fields in `identity.json`, so earlier folders open. A node's key and chain share one file, which is renamed into place. |
| Who is a peer | A required name in the subject | Not built. It trusts the outside authority never to give that name to another. |
| | The cluster's secret, signing the certificate | Chosen. |

**A wrong guess.** The peers' handshake already proved the secret, which at first looked like enough. It signed only names and challenges, so the holder of any trusted certificate for a node's host,
such as a wildcard, could end TLS on both sides and pass the signatures on. With the cluster's own authority no such holder existed. Each side now signs its own certificate too.
`CertificatesTest` has that proxy.

**Checks.** Dates, the chain's order and the key are checked one by one, for the sake of the messages. Names, uses and trust are checked by a TLS handshake of the node with itself, in memory,
so there is no second copy of the rules for wildcards and key usage.

**Left.** The secret is not rotated. Nothing checks that every node has restarted between two steps. No speed was measured: only the start of a peer connection does more.
