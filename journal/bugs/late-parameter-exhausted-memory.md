# Short inserts that named $65535 exhausted memory

Case: `crash-inserts-naming-a-high-parameter-exhaust-memory`. Found by a model in an earlier test of 0.1.0.

**How it showed.** 3,000 failing inserts of 40 bytes took a node past 1 GB.

**Cause.** A form kept a type for every number up to its highest parameter, and the cache counted forms, not bytes.

**Fix.** An insert passes through if its highest parameter is above half the length of its text, so a form's size follows its text.

**Cost.** None for a statement that uses all of its parameters.

**Test.** `TestShortInsertsThatNameALateParameterCostLittleMemory` in test/sessions.
