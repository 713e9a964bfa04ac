# The console hid trouble, and gave up in an outage

- **Streams.** `/v1/status` has no lags, so Cluster asks for each stream's standing, as Features does. That is one call for each stream every 5 s.
- **A busy borrower.** `/v1/history` goes table by table, oldest first, and cuts off the rest. A higher limit only moves the cut, and reading
  everything is unbounded. The page bisects for a start from which 2,500 to 5,000 rows remain, at one `as_of`. That takes up to about 40 calls,
  each a disclosure on a restricted table. A newest-first order in the API would make it one.
- **Keys** are trimmed as they are typed, and not as they are sent, so a link to a key that really has spaces still works.
- **Outages.** A failed `whoami` led to the sign-in form, which erases the token. It now leads to a page that says that the user is still signed
  in, and offers to sign out. That page, and any that failed without a verdict, tries again every 5 s.
