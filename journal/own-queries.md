# When the proxy's own queries fail

## Problem

A session's probes and set-up run on the client's backend, under the client's timeouts and within reach of its cancels. We had treated their failure as too rare
to matter, until [one ended a healthy session](stale-catalog.md#when-the-catalog-cannot-be-read) in CI. So a model that had not written that fix looked for the whole class.

Its throw-away stress test ran 8 clients beside two loops of DDL, on PostgreSQL 15 and 18: plainly, with a short `statement_timeout`, with a short `lock_timeout`, with cancels,
and serializable. Any error counted that a direct connection would not get. The last run, with all pins taken, had about 119,000 statements and no such error.

## Found

| Fault | How | Answer |
|---|---|---|
| A late cancel, while a committed `LISTEN` moved to the shared backend, ended the session | 45 times in 50 s | That move ignores cancels |
| With `lock_timeout` and `ALTER SEQUENCE`, `currval()` gave an old value | 4 times | The probe has a lock timeout of its own, and tries again |
| The probe waited for a lock on a sequence that the client had not touched | | It passes over one whose blocks the backend has not read |
| A timeout in a probe ended the session, or lost `currval()` | Injected | Up to five tries |
| A cancel or timeout hit the set-up's `DISCARD SEQUENCES`, and the client read another's `lastval()` | Injected | Below |
| A replay failed at Parse, which skipped its `DISCARD SEQUENCES`, and then pinned the backend: the same leak | By reading, then a test | A backend that stays is cleared at once |
| Probes, logins and the setting up of a backend waited for a safe snapshot. A login then got 57P03 | By reading, then tests | All turn `transaction_deferrable` off |
| A statement that could not be prepared again within `lock_timeout` was taken for one that a function had deallocated | By reading, then a test | The function's `DEALLOCATE` then goes unseen instead |

Real timeouts of 1 and 2 ms never hit a probe or the set-up, so those tests have a relay overwrite the query.

## The set-up

It travels in one packet with the client's statement, so by the time that its failure is known, the statement has run.

| Option | Outcome |
|---|---|
| Always wait for the set-up's answer | A round trip more for each transaction that follows a draw. Not built |
| **Hold cancels back until it is answered, and wait for it only under a `statement_timeout` below a second** | Chosen. If it still fails, the backend counts as lost, and the client sees none of its answers |

## Failing each in turn

That search went by chance, so a third model had the relay fail each Query, Parse, Bind and Describe of the proxy's own, in 18 scenarios, with 53200, 57014 or 55P03,
once or repeatedly. There were 2,928 such trials before the fixes below and 4,877 after. None showed state to the next client, and none hung. It never failed an Execute, or a query halfway.

| Fault | How | Answer |
|---|---|---|
| A login's `role` could not be put back after `RESET`, and the next statement ran as the login itself | The trials | The session ends |
| A failed probe of statements skipped that of sequences, so `lastval()` was old | The trials | Both run |
| The Describe after a `PREPARE` failed, and its declared types were lost: `1/2` gave 0, not 0.5 | The trials | It is tried again |
| The clearing after a failed replay failed too | By reading | The session ends |
| A cancel that came while a backend got its settings was lost | By reading | 57014 |

One case is left, on paper: a cancel from outside, between a probe's `DISCARD SEQUENCES` and its commit, would leave an old `currval()`.

## A wrong guess

The first fix for the old `currval()` gave the probe a lock timeout of 1 ms, and made 67 wrong answers in 75 s. The block counts were blamed first. The cause was
PL/pgSQL: a handler for 55000 catches its whole class, 55P03 included, so a locked sequence read as one that had not been drawn.
