# An application name in another encoding is cut

**Open.** Case: `wrong-application-name-in-another-encoding-is-cut-after-its-escapes`. Found by a model testing logins.

**How it shows.** From PostgreSQL 16 on, a LATIN1 client of a UTF8 database logs in with a name of 30 accented letters. Directly it reads back as 120 characters of escapes, and through a node as 63. Names of up to 138 bytes that are valid in the database's encoding had the same length and ending as directly, on 15 and 18.

**Cause.** A name that is [too long for its escapes](escaped-application-name-was-cut.md) is set by its bytes. No statement can pass bytes that are invalid in the database's encoding, so the node sends their escapes, which the server cuts.

**Tried.** No fix was tried, for lack of time.

**Left to try.** Give such a client backends that log in with its name.
