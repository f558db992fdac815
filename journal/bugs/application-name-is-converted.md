# A login's application name was converted

Case: `wrong-application-name-outside-the-databases-encoding-refuses-the-login`. Found by a model testing logins.

**How it showed.** A UTF8 client of a LATIN1 database got 22P05 at login if its name had a character that LATIN1 lacks. Other names read back with other bytes than directly.

**Cause.** The server converts no startup parameter. The node gave the name by `set_config`, whose argument is converted and validated.

**Fix.** At login the node cuts and escapes such a name as the server would. That is ASCII, which no encoding changes. [One that is too long for its escapes](escaped-application-name-was-cut.md) is set by its bytes, now also behind a `RESET`.

**Cost.** Such a login reads one more profile, which is mostly cached.

**What remains,** by reading. From 16 on, a name whose bytes are invalid in the database's encoding is cut to 63 characters after its escapes, since no statement can pass those bytes.

**Test.** The case, in test/known/fixed, with nine pairs of encodings and each form of reset.
