# A connected client lost its event triggers

Case: `wrong-connected-client-loses-its-event-triggers`. Found by a model that went through the settings which need a right.

**How it showed.** After `ALTER ROLE .. SET event_triggers = off`, connected clients had that on new backends.

**Cause.** Only two settings were known to matter more than a new backend does.

**Fix.** This is the third. A client whose role may not restore it gets 42501, unless the value stays the same.

**Test.** The case.
