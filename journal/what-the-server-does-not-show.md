# State that the server does not show or undo

Three old bugs were attempted again. The parts that remain need something that no SQL gives.

## A setting made by code that comes and goes

Case: `loss-setting-made-by-a-definition-that-comes-and-goes`. [Earlier attempts](owners.md) all asked afterwards what had run. This one asked before:
each later statement of a transaction had its definitions verified on another backend, just before it was sent. That is three lines in `proveAhead`.

| | The case's three plays | The code comes while the statement waits for a lock | A transaction of three reads, on 15 and 18 |
|---|---|---|---|
| As today | Lost | Lost | 1.1 and 0.7 ms |
| Verified ahead | Right | Lost | 2.7 and 2.9 ms |

Each time is one run of 300 on a busy machine. The attempt would have passed the case and left the bug, and each open transaction would have needed a second backend. It was taken out.

No look from outside can close that window. Afterwards the body is a dead row, and the setting has the flag `GUC_NO_SHOW_ALL`, so only its name finds it.
What is left is to keep the backend for every client whose check fails, which refused two thirds of a new node's clients.

So no proxy that shares backends can be right here, but one could refuse. The server shows that a backend has loaded a definition, and that some function or constraint has changed meanwhile. It does not show whether that was one change or two.
A node would have to end, or pin for good, each client whose transaction overlaps a migration of functions or constraints, to protect one whose setting is named only by code that lived for a moment. We keep the bug, and list it.

## `remote_apply` set by code that is not proved

Case: `limit-unproved-remote-apply-skips-without-waiting-for-replay`, which also shows that a direct connection does not wait. The level ends with its transaction. A simple Query has no place to ask for it before that, and a deferred trigger runs behind any such place.
So the only rule that covers it is to take all such code for `remote_apply`. We built that, by dropping one condition from `mayApply`. The case was then right on 15 and 18.
But with replay paused, a plain read by dynamic SQL got no answer, on a server where nobody used the level, and other clients' barriers queue behind such a one. That is worse than the bug:
the skipped row is on the standby's disk either way, and a direct connection does not wait at all. It was taken out.

The rest of that entry is narrower now, by the [backstops](backstops.md). A low level that a function in `plain-functions` leaves is seen, and a C function that lies about being volatile
loses no row and passes on no ID. What a library keeps in its own memory no SQL shows. To distrust all C would make an owner of each user of an extension's type.

## The name of a custom setting, and a late `plpgsql.variable_conflict`

These we judged from PostgreSQL 19's source, and built nothing.

- `guc.c` removes a setting in one place, `MarkGUCPrefixReserved`, which only a library calls for its own prefix. So a backend that has had a name reads it as `''` for good.
  While the server refuses the login, a client gets such a backend or none. A direct client would have gone on, so it gets one. No value is passed on.
- A function is compiled again only if its row in `pg_proc` has changed (`funccache.c`), and a transaction cannot move. The call is refused before it runs.

A third model read all of these attempts, and found none left to try. The last two have the cases `leak-settings-name-reaches-others-while-logins-are-refused` and `wrong-variable-conflict-set-late-is-refused`,
and C that is believed has `wrong-c-function-that-claims-to-be-stable-hides-its-draw`.

A fourth tried to make a backend compile again, as SQL on 15 and 18: `ALTER FUNCTION` and the validator under a savepoint, and a rollback. The call still got 42702, and an ordinary role got 42501.
To refuse a read of another client's name would break `TestRotatedPasswordWithAnotherClientsCustomSetting`, which demands that such a client goes on. That was not built.

A fifth built the rule that fails closed: such a backend serves no client that lacks the name. The case's first reader then waited for 30 s and got 53300, as any such client would, whatever its statement.
That would stop a role's workers for as long as its password is old, so it was undone. To refuse only statements that may read the name was [built later](settings-at-a-login.md#another-clients-name-while-logins-are-refused), although it fails each write under an
audit trigger that allows for `''`.
