# A dry run without a length really rolled back

**Who found it.** A tester (a model).

**How it showed.** `{"dry_run":true}` came 50 ms after a head with no `Content-Length`. The answer was 200, and the champion moved.

**Cause.** HTTP/1.1 reads such a request as having no body, and a rollback needs none.

**Fix.** Every `POST` needs a length or chunks. The decoder decides that from the head alone, and both earlier rules are gone.

**Failed attempts.** The earlier rules looked for JSON behind the head, which depends on packets, and asked a length only of calls that take rows. Asking it only beside a `Content-Type` would leave the same hole, since that header is optional.

**Tests.** `RequestDecoderTest.aPostWithoutALengthIsRefusedWheneverItsBodyComes`.

**Cost.** `curl -X POST` with no body is valid HTTP, and now gets 400. It needs `-d ''`.
