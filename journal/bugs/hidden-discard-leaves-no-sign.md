# `DISCARD SEQUENCES` in unreadable code leaves no sign

Case: `wrong-owner-keeps-lastval-after-a-hidden-discard`. Found by a model probing statements that pass through.

**Cause.** The session holds the value, and the backend [cannot be given it](../sequence-values.md). So the command finds nothing to remove there, and the client
later gets its own last ID in place of 55000.

**Built.** Three ways, in [one patch](../witness-of-a-discard.patch). Each acts only where a client has values and runs unreadable code. Two put a witness on the backend
that the command removes, and look for it ahead of the next statement. Twelve plays were compared with a direct connection, with the same results on 15, 18 and 19.
In seven the code discards, and in five it is harmless.

| Way | Right, of the seven | Right, of the five | What goes wrong |
|---|---|---|---|
| None | 0 | 5 | |
| Forget the values behind all such code | 6 | 4 | `lastval()` fails after any dynamic SQL that cannot be read |
| A temporary sequence with a `currval()` | 4 | 1 | It misses read-only and failed transactions. After harmless code, `PREPARE TRANSACTION` gets 0A000 and `SET temp_buffers` 22023, `pg_sequences` has a row more, and a read has a transaction ID |
| The backend's table of values, in `pg_backend_memory_contexts` | 4 | 5 | An ordinary role may not read that view. And a draw behind the command makes the table again, so `currval()` stays old |

All three miss a call in the same Query.

**Why none was kept at first.** The first two break common work to mend a rare one. The third made the case right as it then was, but only since that logged in as a superuser.
It does nothing for an application's role, and adds two round trips to each such statement. The case now plays an ordinary role too.

**Fix.** The first way, narrowed, since an error is better than a wrong value: see [second-parse](../second-parse.md#lastval-behind-unreadable-code).
