# A pool's reset failed a stored row

Cases: `wrong-drain-fails-stored-insert-of-sqlalchemy`, `wrong-full-pool-fails-stored-insert-of-sqlalchemy`, `wrong-asyncpg-pool-reports-a-stored-row-as-refused`. Found by two models testing drivers.

**How it showed.** An insert merged and was stored, and the application's call raised 57P01, 53300 or 57014. A retry doubled the row.

**Cause.** The pool resets its connection within that call, and the reset was refused. psycopg2 sends `SET default_transaction_isolation TO DEFAULT`, which the proxy did not answer itself.
asyncpg sends `RESET ALL`, which needed a backend for good once the connection had had a custom setting, since no reset removes one.

**Fix.** That `SET` needs no backend if the client has not changed the setting, or its session is ending. After a `RESET ALL` the server is asked whether the custom settings that remain have their defaults.
While they stay so, the next one needs no backend.

**Cost.** One more query after a `RESET ALL` that leaves a new set of custom settings.

**Open.** `wrong-refused-reset-fails-a-stored-row`: a reset that has something to undo still needs a backend. Only the server knows each default, and whether the role may return to it.

**Tests,** each seen to fail without its fix: `TestPingsAndResetsNeedNoBackend` in test/sessions and `TestDrainAnswersTheNextRequestInsteadOfClosing` in test/operation.
The last two scripts of test/sessions/testdata/settings.txt guard the resets that do change something.
