# Names in a body were folded and cut as in UTF-8

Cases: `loss-capital-umlaut-in-a-function-escapes-the-proof`, `leak-long-name-in-a-single-byte-database-escapes-the-proof`. Found by models reading the code and testing what passes through.

**How it showed.** A function's insert into `AUFTRÄGE` in LATIN1, or into a table with 36 Cyrillic letters in WIN1251, was not seen.

**Cause.** The server folds such letters by its locale, and cuts a name at 63 bytes of its own encoding. The scanner did neither, and its name stood for nothing.

**Fix.** A body or template with such a name makes an owner, unless the database is in UTF8. In SQL_ASCII any name beyond ASCII does. Variables count, since two spellings may be one. A client's own text had that rule already.
A setting's name beyond ASCII also needs the client's encoding to be UTF8, as it is read back in that. At first every name beyond ASCII counted. A model testing that found `NEW.größe` to refuse most writers: `wrong-umlaut-in-a-latin1-trigger-refuses-most-writers`.

**Cost.** Callers of such functions are owners, and their rows do not merge.

**Test.** The cases, and `TestGeneratedStatementsHideNothingFromTheProof`.
