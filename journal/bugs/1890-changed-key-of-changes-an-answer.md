# Changing a field's `key_of` changed an old answer

**Found by** a tester of the operator's tools (a model). A `count_distinct` was 3. After a purge that instant got 410, and after `key_of` was changed to another type it gave a plain 2.

**Cause.** A read looked for `NulledKey` notes only in the fields whose present type had an erasure. Declaring `fixed_entity` did the same to an id, and an export's summary lost its count of such keys.

**Fix.** Where keys are taken now and where they may have been taken are two questions. `KeyFields.everIn` answers the second from facts that no apply takes back.
Refusing the change was the other way. Then a field of the wrong type would go on losing other entities' keys for ever.

**Cost.** Once a shard has any note, a value that reads a field with `key_of` looks for notes even if its type has no erasure.

**Test.** `NamedKeysTest`.
