# Open: an on-demand view in Feast drops `is_degraded`

**Found by.** A tester (a model).

**Showed.** Once a Feast view declares `is_degraded`, an on-demand view over it gives a value that was computed from a degraded one, with no 409 and no mark.

**Cause.** Feast asks for every feature of a source view, hands them to the view's function, and returns only what the caller named. The request is the same as a
deliberate one.

**Fix.** None in the node. The manual says that the function must pass the mark on, which is tested.

**Not chosen.** Giving degraded values only under a second name of the view. Every caller that asks for the mark as released would then get 409 in its place, and an
on-demand view over the second name would lose the mark just the same.

**Tests.** `test_feast.py`, where it is expected to fail.
