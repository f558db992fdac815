# A refusal for another client's compiled code came on each try

Case: `error-transaction-that-meets-anothers-compiled-code-fails-on-each-try`. Found by a model reading the code.

**How it showed.** A transaction that changes its role, its zone or a `plpgsql` setting behind its first statement, or makes a temporary table there, can be refused. On a busy node no further try did better.

**Cause.** A backend is chosen by the first statement, and the node learnt nothing from the refusal.

**Fix.** A client that has been refused so begins no further block on a backend that has run others' code. That can cost it a login for each transaction.

**Open.** The first refusal stays: `wrong-late-role-or-zone-is-refused-at-anothers-compiled-check`, `wrong-late-temporary-table-that-hides-a-type-is-refused` and `wrong-variable-conflict-set-late-is-refused`.
By then the transaction has its snapshot and locks, so it cannot move, and we know of no statement that makes a backend forget a compiled function or a domain's check without changing its definition.
To treat all clients so from the start would cost a login for nearly each transaction.

**Test.** The case.
