# A Bind of the unnamed statement ran an earlier one

**Found by:** a model testing the core under load (`loss-unnamed-statement-runs-the-clients-earlier-one`).

**How it showed:** A `SELECT` by ID deleted that row, and an `INSERT` was acknowledged and not stored.

**Cause:** A backend remembered its unnamed statement by a pointer, which outlived the lease. The session reused that memory for a new text.

**Fix:** The scrub replaces the backend's unnamed statement and forgets the pointer. Each Parse of the client's sets it anew.

**Test:** "an unnamed statement is not taken for an earlier one" in test/sessions/testdata/plans.txt.
