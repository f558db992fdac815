# The tenth pin was refused at once

Cases: `wrong-polling-for-an-advisory-lock-is-refused`, `wrong-replicas-queueing-for-one-lock-are-refused`. Found by a model in an earlier test of
0.1.0.

**How it showed.** Clients that polled `pg_try_advisory_lock`, or queued for one migration lock, got 53300 from the tenth on, though they held
nothing.

**Cause.** A statement takes its pin before it runs, and past the cap that failed without waiting.

**Fix.** It queues for a pin as for any backend, and holds none meanwhile. The cap is higher, and grows with the budget.

**Cost.** None. The wait ends after `backend-wait`, as any other for a backend does.

**Test.** `TestClientsQueueForPins` in test/sessions, with six times as many clients as pins.
