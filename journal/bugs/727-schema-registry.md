# Built-in Protobuf types, rules and contexts were ignored

**Found by.** A tester (a model).

**Showed.** A path into `google.protobuf.Duration` read null. An encrypted text was stored as its ciphertext. A topic whose schema is in another context was read by the
default context's schema of that id: 3 for 9,000.

**Cause.** Furrow knew six of the files that a registry lists no reference for, and the library made up an empty type for the rest. The reply's `ruleSet` was not read.
The lookup named no subject.

**Fix.** Google's built-in files come from their libraries, and a declared field of a made-up type is a reject. So is a declared field that a rule transforms on reading,
by its tags in the text or the metadata, or by a rule without tags. A table that declares none of the encrypted fields reads on. The lookup names `TOPIC-value`, and
imports are sought in the context of the reply's subject.

**Not chosen.** A key for the subject in the definition. The registry's URL can name a context already.

**Tests.** `NestedRecordsTest`, with a stand-in registry that follows Confluent's source. No real registry was run.

**Cost.** One more library in a node. An unknown id takes two lookups.
