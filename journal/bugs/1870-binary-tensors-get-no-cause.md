# A call with binary tensors was not told to send JSON

**Found by** a tester (a model), with Triton's client, which sends them by default and got "binary_data_size: unknown".

**Fix.** A call with `Inference-Header-Content-Length` is refused before its body is parsed, and told what to send.

**Test.** `test_binary_tensors_are_told_what_to_send`.
