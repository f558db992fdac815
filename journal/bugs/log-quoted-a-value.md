# The log quoted a row's value

Cases: `leak-log-quotes-a-rows-value-under-exit-on-error`, `leak-log-holds-a-rows-value-under-exit-on-error`. Found by a model testing logins, and by one testing the operator's tools.

**How it showed.** Under `exit_on_error`, the message for a bad value was logged as the cause of a lost backend.

**Cause.** Sessions, flushes and the listener logged the server's whole message.

**Fix.** They log only the SQLSTATE. A list of safe codes would not do, since `RAISE` can give any, and `pg_database_size` quotes its argument under the code of a refused login.
In all other lines, the logger does the same for an error that is about a value or comes from a function, such as a login trigger. Panics quote no value.

**Cost.** The message of such an error is only in the server's log.

**Test.** `TestLogQuotesNoValue` in test/sessions.
