# Any role could end a superuser's client

Cases: `leak-ordinary-role-terminates-a-superusers-client`, `leak-any-role-terminates-a-client-by-a-parameter-that-casts-to-null`. Found by a model testing logins.

**How it showed.** `pg_terminate_backend` of a client's ID worked for a role with its own `=` for names, or with a parameter whose cast gave NULL. A third way turned up while fixing: close the call's named portal, and declare a cursor under that name.

**Cause.** The node signals when its test of the caller's rights completes. The test had a bare operator, could return no row, and could be swapped before its Execute.

**Fix.** It has no operator, and either fails or gives `true`. Only a parameter of an integer type is taken. Ahead of the Bind of a named portal it also runs by itself.

**Tried.** Acting on the row `true` would not do: the other cursor can return that.

**Cost.** With a named portal the refusal answers the Bind, and not the Execute.

**Tests.** The cases, and `TestAnotherCursorUnderTheCallsPortalSignalsNobody`.
