# A finished cancel failed the next statement

Found by a model testing clients, whose script (`wrong-finished-cancel-now-and-then-fails-the-next-statement`) cancelled `SELECT 1` for up to a minute.

**How it showed.** A client had its answer, and its cancel's connection had closed. Now and then its next statement got 57014.

**Cause.** A cancel that finds unread input is noted for that request. The session could read and answer it between the look and the note, which then stood for the next.

**Fix.** A lock makes the look and the note one step, and the answer takes it too.

**Cost.** An uncontended lock for each request. Not measured.

**Test.** `TestCancelOfAnAnsweredRequestSparesTheNext` in internal/session, which holds the cancel at that point. The script takes a minute, and is not in the suite.
