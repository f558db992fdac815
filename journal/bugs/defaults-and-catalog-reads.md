# Clients got another login's defaults, or paid for the proxy's reading of the catalog

Found by models testing sessions, settings and prepared statements.

| Cases | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `loss-new-role-default-redirects-connected-client`, `wrong-login-after-alter-role-gets-old-default` | Around `ALTER ROLE .. SET search_path`, rows went to another schema | The pool knew one set of defaults for each role, learnt late | [A client keeps those of its login](../login-defaults.md), for one cheap query at each login | test/access/defaults_test.go |
| `wrong-latin1-clients-pinned-or-ended-by-foreign-text-in-catalog`, `wrong-transaction-timeout-hits-the-proxys-own-queries` | Plain statements were pinned, or failed with 08001 | The whole catalog was read in the client's encoding, under its `transaction_timeout` | [Look-ups](../scrub.md#the-hint) read only what is named, in hexadecimal, and lift that timeout | Their scripts in test/known/settings |
