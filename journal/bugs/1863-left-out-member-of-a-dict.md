# Python turned a dict's left-out member into a null

**Found by** a tester (a model). A patch erased a stored 9,000, and a renamed member read as null, where HTTP and the command line refuse both.

**Cause.** Dicts were spread into columns, which have only nulls, and then nested again.

**Fix.** `Flat` keeps, for each member, the rows that lack it, and leaves it out of their JSON. A struct's null stays a null, since Arrow has no other.

**Test.** `test_a_member_that_a_dict_leaves_out_is_no_null`.
