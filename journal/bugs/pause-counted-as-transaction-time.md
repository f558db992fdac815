# A pause counts as an insert's transaction time

Still open. Case: `wrong-pause-ends-an-inserter-by-its-transaction-timeout`. Found by a model testing the operator's tools.

**How it shows.** A pause holds a merged insert for longer than its client's `transaction_timeout`, which ends the session. A statement that passes through goes on.

**Cause.** All of a parked row's time [counts towards that timeout](transaction-timeout-missed-parked-rows.md).

**Tried, and undone.** The timeout counted from the end of the latest pause, and a row that had timed out went again. A model testing that fix found two worse bugs, both for a row that was waiting for a lock before the pause:

- The pause held it without limit. Such a row is excused from `park-timeout`, and each timeout ended its wait for a backend before `backend-wait` had passed.
- A brief pause gave it its whole time again. With a timeout of 2 s it was stored after 3 s, where an insert that passes through got 25P04.
