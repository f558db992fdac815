# A Shift JIS literal hid a SET ROLE from the proof

Case: `leak-sjis-literal-hides-a-set-role-from-the-proof`. Found by a model testing real clients.

**How it showed.** The next client of that login ran as the role.

**Cause.** The lexer took a character's second byte for a backslash, and so missed the literal's end.

**Fix.** In the client encodings that have such bytes, it scans a copy in which they are masked. A value that it cannot decode safely is unknown.

**Test.** `TestNoSecondByteOfACharacterIsReadAsASCII` in internal/pg/sqltext, and the case.
