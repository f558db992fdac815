# Held inserts timed out before they parked

Cases: `wrong-insert-that-is-described-first-times-out-in-a-pause`, `wrong-third-new-form-times-out-in-a-pause`. Found by a model following leads.

**How it shows.** In a pause, an insert that merges got 57014 from its `statement_timeout` if its driver asked for a description first, or if two other forms were waiting for their studies.

**Cause.** Both waits ended after `study-wait`, on the view that the session could do better by itself. In a pause it only waits for a backend, under its client's timeout.

**Fix.** Neither gives up while the node is paused. A description does so only in time for the whole wait to stay within `backend-wait`.

**Cost.** None.

**Test.** The two cases.
