# A custom setting that was never made read as empty

Case: `wrong-custom-setting-that-was-never-made-reads-as-empty`.

**How it showed.** A function could make `app.who`, but did not. Its caller then read `''` in place of NULL. So did a query that read the name before it set it.

**Cause.** To save a login, a backend that had had a name went to any client whose first statement *might* make it. A backend cannot forget a name, and nothing shows who has made it.

**Fix.** It goes only to a client that is sure to make the name before anything reads it: by a leading `SET`, a `SELECT` of only `set_config` calls, or a lone call of a function that has nothing else.
That function's definition is verified first. If such a command fails or is not reached, the client does not keep the name.

**Cost.** None for a client that has the name. Any other way of making it costs a new backend, once for each client, as a `SET` later in a transaction always did.
These are milliseconds for a session that connects, makes the setting, asks for its process ID and leaves; the mean of 200, in one run on a very busy host.

| First statement | Direct | Before | After | Backends after |
|---|---|---|---|---|
| `SET` | 8 | 3.3 | 3.2 | 1 |
| A function that only sets | 10 | 4.0 | 12 | 1 |
| The same with a computed argument | 10 | 3.4 | 62 | 200 |

The first form of the fix knew no functions. The plain call then took 200 backends too, and 42 ms against 2.5.

**Test.** That case.
