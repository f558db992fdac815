# A login's application name is converted

Case: `wrong-application-name-outside-the-databases-encoding-refuses-the-login`, which is open. Found by a model testing logins.

**How it shows.** A UTF8 client of a LATIN1 database gets 22P05 at login if its name has a character that LATIN1 lacks.

**Cause.** The server converts no startup parameter. The node gives the name by `set_config`, whose argument is converted.

**Not yet tried,** for lack of time: setting a login's name by its bytes, as is done for [an escaped one](escaped-application-name-was-cut.md).
