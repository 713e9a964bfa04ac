# How a score travels

## The problem

A request for 200 stored values cost about 60 µs, against a goal of 25. The profile put 9 µs on turning values into text, so we
expected a binary encoding to save most of that.

## Options

All on the `stored` shape at 40,000 requests/s, in requests per server CPU-second. The rows are from different machines, so compare
only within one.

| Change | Without | With | |
|---|---|---|---|
| CBOR with the features' names, against JSON written by hand | 12,064-13,187 | 11,523-14,738 | **No gain.** The names were most of the bytes either way. |
| The client keeps a node's scores on one of its loops | 17,070 | 19,842-21,130 | Kept. More scores share a packet and a wake-up. We had not expected the client to matter most. |
| Values alone, once the client has the names | | | Kept. Measured only [with later work](stored-reads.md). |
| A protocol of our own, beside HTTP | | | Not built. It would need its own tokens, limits and errors, and reading a request's HTTP and JSON is a few µs. |

CBOR stayed although it gained nothing alone. One Jackson writer now serves both encodings, in place of the hand-written one, and it
carries the form without names. `furrow bench --json-answers` measures what other clients get.
