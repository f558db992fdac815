# What a backend keeps of earlier clients

## The problem

A backend keeps plans, compiled functions, inlined bodies, a temporary schema and libraries. What that meant for the next client was decided in
five functions and three files of `session`, and ten lines set one flag `unfit` without saying why. None of it could be tested without a server.

One of those files made a backend read a domain's checks under a role that lacks the right to their functions, so that it kept the calls and tested the right at each use.
That failed where a SQL function stood between the check and the restricted one, or where a role had only some of the rights. A role then stored one transaction past the check:
`leak-domain-check-lends-a-right-for-one-transaction` shows it in all six of its variants with a local role on 66b5a6c3.

## Options

1. **As it was.**
2. **One role, one set of settings** for a backend that has compiled such code ([patch](residue-one-role.patch), against this design). It is the simplest rule.
3. **The server would compile it alike.** Types depend on neither role nor settings, so they serve all. A body that depends on settings serves one set of them.
   For rights the server is asked, once for each backend, role and right, and again for a new client or after 10 s.

Eight clients ran 100 transactions each, on PostgreSQL 18 with 24 backends. The table has new server connections and seconds, as the range of three alternating runs on four cores of a busy machine.

| Load | 1 | 2 | 3 |
|---|---|---|---|
| A local role, as PostgREST takes it, and a function with a `%ROWTYPE` variable | 8; 0.8-1.7 s | 800; 14-20 s | 8; 1.0-1.2 s |
| That function, and a time zone for each client | 5-6; 0.2-0.4 s | 794-797; 14-20 s | 5-6; 0.3-0.4 s |
| A local role, and an insert into a domain whose function is revoked from `PUBLIC` | 8; 1.7-3.2 s | 800; 15-21 s | 8; 1.1-1.5 s |
| The same, while every other transaction reads that table under a role without the right | 8; 1.9-3.1 s | 800; 16-21 s | 585-618; 11-14 s |

## Choice

The third. The second costs a login for each transaction of any application with a typed variable and local roles, which is plain use.

The last row is the price of the third. A proof cannot tell a read that runs a domain's check from one that does not, so the reader needs a backend that no stronger role has used.
It ends when the function is granted to the reader. A pool that sent each role to its own backends would end it too, and the rule is one function, `Objection`, so that such a pool can ask it.

Where a transaction changes its role or settings too late for another backend, the statement is refused. Before, it ran with the other client's code, and the backend was closed afterwards.

## Wrong guesses

- Recording every use of a right as lending it. A login whose only role may just read would then lose a backend at each transaction. A use counts only if the role is not known to lack the right.
- Asking about the login's role for a `SECURITY DEFINER` function's variables. The server tests those for the owner, so the proof names that role with the right.

## Tests

`TestNoClientMeetsWhatAnotherHasLeft` plays seeded transactions of up to three clients against a model of the server's process. It demands that none meets what another has left,
that no first statement and no lone client is refused, and that a new backend always fits.
