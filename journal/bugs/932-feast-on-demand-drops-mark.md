# An on-demand view in Feast dropped `is_degraded`

**Found by.** A tester (a model).

**Showed.** Once a Feast view declares `is_degraded`, an on-demand view over it gives a value that was computed from a degraded one, with no 409 and no mark.

**Cause.** Feast asks for every feature of a source view, hands them to the view's function, and returns only what the caller named. The request is the same as a
deliberate one.

**Fix.** The manual's Feast view declares a second field, `refuse_degraded`. No caller names it, but Feast asks for it with all the others, and a lookup that has it gets 409 for a degraded value.
An on-demand view that passes the mark on leaves that field out of its source.

**Left.** A Feast view that declares only `is_degraded` behaves as before, until it gains the field. Feast's request for an on-demand view over it has the same keys and features as the direct lookup which 0.4.0 promises to answer, and nothing else.
So no node can refuse one and answer the other.

**Not chosen.** Giving degraded values only under a second name of the view. Every caller that asks for the mark as released would then get 409 in its place, and an
on-demand view over the second name would lose the mark just the same.

**Tests.** `test_feast.py`, with Feast's own client.

**Cost.** One more column in Feast's pushes.
