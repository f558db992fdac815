# A right password with a rare character was refused

Case: `wrong-right-password-with-rare-character-is-refused`. Found by a model testing logins, rights and limits.

**How it showed.** Without a look-up, a password with a zero-width space or the fraction 1/7 was refused.

**Cause.** The library's SASLprep follows the RFC. PostgreSQL maps spaces first, and tests for prohibited characters before it normalizes.

**Fix.** `normalize` takes the server's steps, with the library's tables. It agreed with PostgreSQL 18 on 395,200 passwords: each
character of planes 0 to 2 and the start of 14, between Latin letters and between Hebrew ones.

**Cost.** None.

**Test.** `TestPasswordsWithRareCharactersAreNormalizedAsTheServerDoes` in test/access.
