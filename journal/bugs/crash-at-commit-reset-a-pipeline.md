# A crash at its commit reset a pipeline

**How it showed.** In each of two fault campaigns, two pipelines got a reset where `26056ac` gave 08007. Both mean "uncertain", but only the error says so.
Four lone updates in a run of `TestShortCampaignWithUpdates` got no error either. `TestCrashAtACommitGivesALoneUpdate08007` shows that this cause did that too.

**Causes.** A success is held back while its commit is under way, so that an error can still take its place. But a backend warns its client of a crash, and any notice let the held replies out.
The client then had all its results, and every such client was reset for [the sake of two drivers](../endings.md).

**Fix.** That warning lets nothing out. And a client that has fetched its results with a Flush is reset only if it may be one of those drivers.
postgres.js is known by its login. libpq, under psycopg, gives each Bind exactly one format for its results; any other driver that does so is reset as before.

**Not taken.** Knowing libpq by its login: pgx sends its parameters in a random order, which is often libpq's.

**Tests.** `TestCrashAtACommitGivesAPipeline08007` and `TestLossBehindFetchedResultsIsToldWhereADriverCanTakeIt` in test/sessions.

**Found in the next run.** A `SET` whose backend was lost before it was sent ended its session, as it must, but with 08001. Everywhere else that code means that the session goes on.
It is now 08006 (`TestLossThatRefusesASetEndsTheSessionWith08006`).
