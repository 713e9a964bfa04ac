# A 200 for what was not done, and a refusal that never arrived

**Who found them.** A tester (a model).

| How it showed | Cause | Fix | Test in `WriteOrderTest` |
|---|---|---|---|
| Rows posted with no length got 200 and `rows: 0`. | No length was read as no body. | 400 for such a `POST` in HTTP/1.0. HTTP/1.1 defines it as having no body, so there it is refused if JSON follows its head. A tester (a model) got past that with rows that came 20 ms later, so a call that takes rows now always needs a length. | `rowsThatComeWithoutALengthAreRefused` |
| With an empty `Idempotency-Key`, a second rollback got the first one's 200. | The empty text was a key. | 400. | `anEmptyIdempotencyKeyIsRefused` |
| With `Connection: close`, a body of 17 MiB got a reset and no 413. | The socket was closed with input unread. | `LingeringClose` shuts the output, and drops input until the caller closes, or for 10 s. | `aCallerThatIsStillSendingGetsTheRefusalThatEndsItsConnection` |

**Cost.** A `POST` with no body needs `Content-Length: 0` behind a proxy that speaks HTTP/1.0.
