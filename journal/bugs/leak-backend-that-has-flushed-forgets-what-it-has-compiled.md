# A backend that changed its kind hid what it had compiled

Case: `leak-backend-that-has-flushed-forgets-what-it-has-compiled`. Found by a model reading the code after a test had failed once under load.

**How it showed.** A role that may not run a domain's function passed its check, after another role of the same login had. A client's `plpgsql.variable_conflict` had no effect. The same held for all else that a backend keeps of compiled code: variables' types, a check's zone, projections.

**Cause.** The record of that is meant to outlast a change of kind, as when a session's backend flushes or looks up for a while. A restructuring before 0.4.0 had moved it out of the part of a connection that is copied then. And triggers that a flush had run were never in it.

**Fix.** It is part of the process again. A backend whose flushes have run code counts as having compiled any function, under the login's settings. Flushes run nothing else that a backend keeps.

**Test.** The case, and `TestBackendKeepsItsRecordOfCodeAsAnyKind`.
