# A merged read ran another tenant's statement

Case: `leak-merged-read-runs-another-statement-and-gets-its-rows`. Found by a model testing merged reads and shared plans.

**How it showed.** Once a backend kept `max-backend-statements` statements, a read of one tenant's table returned another's rows, and went on doing so.

**Cause.** `PlaceCopy` gave a new text the very record of the evicted one, with its serial and description. A lease renewed that at once, but a convoy took it for parsed.

**Fix.** A new text gets a new record, and only the name of the evicted one, which is voided for whoever still holds it. A copy carries its text's key, and leases and convoys compare that before each Bind.

**Test.** The case, with a backend that keeps four statements.
