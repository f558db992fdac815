# A query reset application_name to nothing

Case: `wrong-function-resets-application-name-to-nothing`.

**How it showed.** A function reset the name and read an empty one. After a `set_config` whose value turned out NULL, the name could stay empty.

**Cause.** Backends did not log in with the name. No message fits between the reset and the read, so only the backend's reset value can mend it. On a live connection, `SET`,
`UPDATE pg_settings` of `setting` and of `reset_val`, and `ALTER ROLE .. SET` all leave that empty. A reload would change it for all clients at once.

**Fix.** Once the proof shows such a reset, or the setting's source shows it afterwards, the client's backends log in with its name. A `RESET` that is a command of its own, as pools send,
does not count. If the server refuses the login, as after a change of password, the client gets a shared backend as before.

**Cost.** Such clients share backends only with those of the same name. Others pay no message.

**Still open.** `wrong-late-reset-of-application-name-reads-nothing` fails with this fix built: the client's first such query may come when it has a backend already, and neither a transaction nor a pin can move.
Unproved code and a computed NULL show their first reset too late as well. Two further ways were judged on paper. A login with the name for every transaction block would split the pool by name for nearly all drivers.
A refusal would break functions that set a name, work and reset it, which are right today.

**Test.** That case, and `TestRotatedPasswordWithAQueryThatResetsTheName` in test/access.
