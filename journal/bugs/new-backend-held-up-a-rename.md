# A new backend held up the renaming of its database

Case: `wrong-new-backend-holds-up-the-renaming-of-its-database`. Found as a chance failure of `wrong-urls-database-cannot-be-a-template`, in 2 of 96 runs. 0.3.1 has it too.

**How it showed.** `ALTER DATABASE .. RENAME` got 55006 after five seconds, although the node leaves its database for that.

**Cause.** We first guessed at a starved node. But a backend's first query locks its database to learn the OID. If the renaming came between the login and that query, each waited for the other.

**Fix.** That one lock is tried for a second, and then the backend is closed. With the command sent as soon as a backend shows, 17 of 84 runs failed before, and none of 60 after.

**Test.** The case.
