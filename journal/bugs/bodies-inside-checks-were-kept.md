# A domain's check kept an old body, or another tenant's

Cases: `wrong-new-clients-get-a-domains-check-from-before-a-migration`, `leak-domain-check-keeps-the-first-tenants-rule`. Found by a model testing what passes through.

**How it showed.** New clients stored rows that a migrated function forbids, and all tenants of a backend got the first one's rule.

**Cause.** The server puts SQL functions, default arguments and the results of constant calls into a domain's check, an index's expression or a partition key, and keeps that until the backend closes.

**Fix.** Such code now counts as a variable's type does: a backend that has it is closed once a definition behind it changes. If the search path decides a name in it, the backend serves no other lease.
If it has a literal that may be a time, the backend serves only clients that read literals alike.
A flush's backend was closed if it met the change itself, but not if another did. So a table with such a domain no longer merges, nor a trigger that reaches one, or such an index.

**Cost.** Each new client has those definitions verified, and a backend is closed after 256 different statements of this sort. A name that the path decides costs a connection for each transaction.

**Test.** The cases, and `spellings.sql` of `TestVerdicts`.

These rules were then [narrowed](rules-for-kept-code-closed-backends.md) and [completed](domain-kept-a-right-an-operator-or-words.md).
