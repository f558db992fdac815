# A default that comes and goes during a login stays in that backend

**Open.** Case: `wrong-default-that-comes-and-goes-stays-in-a-backend`. Found by a model testing the handling of changed defaults.

**How it shows.** A role's default is changed and changed back while one backend logs in. Later clients get the value that has gone.

**Cause.** `dial.raced` compares only the catalog's values before and after the login.

Nothing was tried. These were judged on paper:

| Fix | Why not |
|---|---|
| Compare the versions of the catalog's rows | A `SET` and its `RESET` make and delete a row, and leave no version. A job that keeps setting the same value would have every dial repeated |
| Compare the backend's values with the catalog's | A custom setting that has come and gone is listed nowhere, so its name is unknown. The server also prints many values differently from how they are stored |
