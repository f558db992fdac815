# The upstream's password appeared in errors

Case: `leak-upstream-password-in-error`. Found by a model testing the operator's tools.

**How it showed.** A URL with a driver's scheme, in quotes, or without its flag was printed whole, also in the log and by `/readyz`.

**Cause.** Any text that is not a URL was read as keywords, so the URL became the name of a setting. The flag parser quotes stray arguments.

**Fix.** Only a URL whose password has a clear end, or text that begins with a keyword, is parsed. The parser's errors hide arguments that may hold a password.

**Cost.** An `@` in a URL's password or database must be written as `%40`.

**Test.** `TestBadURLIsNotRepeated` in internal/upstream/backend, and `TestMisplacedURLIsNotRepeated` in test/access.
