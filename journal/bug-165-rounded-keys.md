# A key that a float had rounded got another borrower's score

**Found by** a tester (a model).

**How it showed.** Borrower 123456789, in an `FP32` tensor, got the score of 123456792. A 17-digit key in a double did likewise, and a Feast push stored it.

**Cause.** Only rows were checked for rounded keys, and a push lost the exponent that shows a double.

**Fix.** `EntityKey` refuses a floating-point key from 2^53 up, inference checks the tensor's type, and a push keeps the point.

**Test.** `ProtocolsTest.aKeyThatAFloatHasRoundedIsRefused`.

**Cost.** None known.

**Attempt to break it.** A tester (a model) saw the test fail without the fix, and sent doubles of 16 and 17 digits as keys to reads, history, search, inference
and Feast. All were refused, and sound keys passed.

**Inputs.** A tester (a model) noted that a request's `inputs` still took such numbers: `1.2345678901234568e16` was scored as a `long`, where an event with it is refused. Scores and reads now refuse it,
and inference checks the tensor's type for `long` inputs too. A replay, an explanation and a shadow run still take it, since old decisions must replay. Nodes pass the number on with its point, or only
the node that took the request would have seen that it was a double. `ProtocolsTest.soIsSuchAnInputUnlessItIsReplayed` shows it. A caller that sends such numbers now gets 400.
