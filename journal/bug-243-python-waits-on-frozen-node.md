# Python waited a minute on a frozen node

**Who found it.** A tester (a model).

**How it showed.** With the first URL's node frozen for 8 s, a rollback, a write and a read each took 60 s, in every new client. The command line's rollback took 2 to 5 s.

**Cause.** A frozen node still takes connections, and the client gave it the call's whole wait.

**Fix.** Unless it is a score, a call first asks a node that has been quiet for a second for `/health`, and moves on after 1 s. That patience grows to 5 s in later rounds. Shorter waits for the calls themselves would
have ended slow publishes and gate runs. A node that freezes during a call still holds it, since watching it would take a thread for each call.

**Test.** `test_a_frozen_node_is_given_no_call`.

**Cost.** One more round trip for a call that follows a pause.
