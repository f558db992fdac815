# Settings in doubt

Four old bugs were attempted again, this time with a refusal allowed.

## Code that comes and goes

[Earlier attempts](owners.md) made an owner of each client in doubt, so a migration took most pins. But a lost setting does harm only when it is read. So the doubt now waits until then:

1. A sweep asks for the names in definitions, and for the first 1,024 that the database's statements have read on this node. Those are exact, and cost no refusal.
2. A client is in doubt once a transaction of its own has run code whose version has changed, or its backend has shown a change of a function, an operator or a domain's check.
3. Such a client gets 55000 for a name that it has not set, that was not swept and that no definition has. It gets the same for a name that its statement computes.

One replacement looks like two, so an ordinary migration puts a few clients in doubt. They are refused only for the reads in 3, until they connect again. Their other statements still merge.

Two forms stay open, since to refuse them would fail ordinary work. That was judged on paper.

| Form | Whom a refusal would hit |
|---|---|
| A function computes the name that it reads (`loss-setting-of-a-definition-that-comes-and-goes-is-read-by-a-computed-name`) | Each user of a helper such as `current_setting('request.jwt.claim.' \|\| name)`, after each migration |
| What comes and goes is part of a relation, as a view or a policy is, or a relation changes at the same time. No statement has read the name before | Any client whose transaction overlaps an `ANALYZE`, which looks the same to the check |

### Only a change that it has overlapped

Point 2 first went by when the node or the backend *learnt* of a change. So a client that logged in long after a migration was put in doubt, and so was one behind a job that had made its backend forget all definitions.

Only what goes between a transaction's start and its sweep can be missed. So each mark now also sets the witnesses of functions and operators, which costs two cached look-ups at most each 400 ms on a backend.
Behind the sweep of a transaction that has met a change, the backend is asked whether it still has those and the one of relations. If so, the change was older, and there is no doubt.

A change in the 400 ms between a mark and a transaction counts as overlapping. Domains have no private witness, so where one is involved the doubt stays as it was.

With that we looked again at refusing names that a function computes. On a busy node each backend's mark is always that recent, so each deployment would still leave some clients refused for good. That form stays open.

## A function's literal

`wrong-function-reads-its-literals-anew` stays open. Without a pin, another backend would have to read the literal under the old zone. Each of these was run on PostgreSQL 18 under UTC, ahead of a call under `Asia/Tokyo`:

| Under the old zone | The call gives |
|---|---|
| The validator, `EXPLAIN`, `PREPARE`, or a call behind a false condition | 1577890800, the new reading |
| A call | 1577923200, the old one |

PL/pgSQL reads an expression when it first runs it. So the node would have to run the client's earlier calls again, down the same branches, with their effects.
A pin would have to be taken at the first call, before any `SET` shows the need. A refusal would last for the session, and replace the answer that any new connection gives.

## A default that the role may not set

`wrong-connected-client-gets-a-default-that-it-may-not-set` stays open. [No login of the role](bugs/connected-client-got-a-newer-privileged-default.md) can have the old value.
A superuser's login with `SET SESSION AUTHORIZATION` does have it, as was tried on 18. But one `RESET` then made the client a superuser.

What is left is to end the client, which is done where the setting decides what is stored. PostgreSQL 18's other settings of that context were gone through, and `event_triggers` was [added](bugs/wrong-connected-client-loses-its-event-triggers.md).
The rest choose logs, limits, libraries and the language of messages, or serve an operator's repairs. To end a role's clients for those would do more harm than the new value.
