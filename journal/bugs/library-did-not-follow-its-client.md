# A library did not follow its client

Cases: `wrong-librarys-setting-is-unknown-on-the-next-backend`, `wrong-setting-of-a-loaded-library-is-unknown-on-the-next-backend`. Found by a model that checked the manual's stated limits.

**How it showed.** After a read of a foreign table, `SHOW postgres_fdw.application_name` got 42704 on the client's next backend.

**Cause.** Only five known libraries were loaded again, since a mere namesake of a function counts for those, and loading another could change a backend for all.

**Fix.** Any library follows whose function a proved statement calls, or whose type it names, and so does `postgres_fdw`. Such a statement loads it on a shared backend anyway. What an owner calls does not.

**Cost.** One query for each library and backend.

**Test.** `TestCalledLibraryFollowsItsClient`.
