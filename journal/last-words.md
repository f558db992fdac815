# A session's last words

## The problem

Some drivers send a request again after FATAL. A lost backend was told accordingly, but a kill, a refusal and a message that was too large each made their own FATAL.
A [killed procedure](bugs/killed-procedure-got-fatal.md) was run twice.

## Options

| Option | Result |
|---|---|
| Have each place that ends a session ask whether a commit was possible | Six places for a kill alone, and the next would forget |
| Give 08007 for every kill of a request with a commit | True, but a plain `UPDATE` or `BEGIN; ..; COMMIT` that is killed at a lock would be uncertain |
| **Judge in one place, behind all of them** (chosen) | See below |

## The choice

The session's loop hands every error to `lastWords`. If the backend's `fate` is uncertain, a FATAL becomes a loss, and is told as any other: ERROR 08007, ReadyForQuery and the close.

`fate` learns one thing more where the server has certainly stopped inside a Query. A Query's last tag follows its commit, and several statements form a block in which none can commit by itself.
So one that stops ahead of its first `COMMIT` and of its last tag has committed nothing, unless it is a lone `CALL`, `DO` or DDL. That is used for a kill, and for an interrupt on a standby.
Any other FATAL inside a Query may come from within its commit, and stays uncertain.
