# A domain's check kept its first client's right, operator or words

Cases: `leak-domain-check-keeps-the-first-clients-right-operator-or-words`, `wrong-function-keeps-a-type-or-collation-that-the-fix-misses`. Found by a model testing the fixes of the proof.

**How it showed.** A second client's row passed a check that directly refuses it. A variable kept another client's type or collation.

**Cause.** The first fix missed the right to call a function, a configuration named by a bare string, and an extension's operator. It looked for temporary tables only in a first statement, and its pattern for built-in collations was loose.

**Fix.** Each of the three, like a namesake or a time, binds the backend to its client's settings and role. A transaction that changes those closes it.
A call whose type a later statement's temporary table hides is refused with 0A000, since the transaction cannot move: `wrong-late-temporary-table-that-hides-a-type-is-refused`.

**Cost.** A connection for each transaction that sets a path or a role and uses such a domain.
At first a mere overload of `citext` counted as a namesake too, which a model found in a second test.

**Tried.** We built it without the rule on the right. The backend then stayed, and a role without that right stored three rows of three.
Keeping the backend for the same role does not help, since a transaction names its role only once it has a backend. Only a change of some constraint makes a backend read the check again, and that needs DDL for each transaction.

We also kept the backend for its one client. The case then passed, but two clients that took turns still opened 40 backends for 40 transactions, so that was not kept.
The right no longer closes a backend: [its check is read under a role without it](domain-cost-a-backend-for-each-role-change.md).

**Test.** The first case, and `spellings.sql` of `TestVerdicts`.
