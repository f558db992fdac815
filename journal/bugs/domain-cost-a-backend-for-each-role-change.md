# A domain cost a backend for each change of role

Cases: `hang-domain-under-set-local-role-costs-a-backend-for-each-transaction`, found by a model testing [an earlier fix](domain-kept-a-right-an-operator-or-words.md),
and `leak-domain-check-keeps-a-right-for-another-role`, found by the model that fixed it.

**How it showed.** Where a domain's check calls a SQL function that is revoked from `PUBLIC`, each transaction with `SET LOCAL ROLE` closed its backend. That is every transaction of PostgREST's.
And that came too late: after a client that had not changed its role, a role without the right stored one row, where directly it gets 42501.

**Cause.** A backend that reads the check under a role with the right puts in the function's body, and tests the right no more. Only DDL undoes that.

**Fix.** Under a role without the right the backend keeps the call, and tests the right at each use. That is right for every role. So ahead of its first such statement a backend reads the check
under one of the login's roles that lacks the right (`session/inlined.sql`). Any new constraint makes it read the check again. So the same block runs behind each transaction that has changed its role or path,
and the backend stays only if that role is still refused. If the login has no such role, the body does no harm, and each later lease first asks whether that is still so.

Not built: keeping a backend only where all roles have the right, which leaves out a `NOINHERIT` login such as PostgREST's. Nor choosing it by the role in the first statement: a second change could then only be refused.

**Cost.** With one client on PostgreSQL 18, such a transaction took 12 ms in place of 38, and 3 without the domain (one run of 100 each, on a busy machine).
The function is called and not inlined, so an error in it has a line of context.

**Left.** A backend is still closed where one statement's checks have several such functions and a role has only some, where another SQL function stands between a check and such a one or in another of its domains,
and where the login may not use PL/pgSQL. So it is for a check whose meaning depends on the path or the zone. In the first three, a role without the right can still get one transaction past a check that another client has left.

**Test.** Both cases. The second compares about a hundred seeded transactions of four logins with direct ones.
