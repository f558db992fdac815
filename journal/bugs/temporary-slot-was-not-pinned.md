# A temporary replication slot outlived its client

Case: `wrong-temporary-slot-by-named-argument-is-not-pinned`. Found by a model testing the operator's tools.

**How it showed.** After `temporary => true` the next client got 42710 for the slot's name, or the slot vanished under its owner.

**Cause.** A slot was taken for temporary only if its call had three arguments.

**Fix.** Any call that makes or copies a slot pins, and the backend is closed when its client leaves.

**Cost.** A client that makes a lasting slot is pinned too, until `DISCARD ALL`.

**Test.** "a temporary replication slot ends with its client" in test/sessions/testdata/unmovable.txt.
