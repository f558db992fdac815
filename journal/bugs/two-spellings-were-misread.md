# `TABLE ONLY (v)` and `SET SESSION characteristics.x` were misread

Cases: `leak-table-only-in-brackets-escapes-the-proof`, `leak-setting-with-prefix-characteristics-reaches-next-client`. Found by models reading the grammar and testing what passes through.

**How it showed.** A setting reached the next client.

**Cause.** The name behind `ONLY (` was taken for a column. `CHARACTERISTICS` was taken for the keyword, whatever followed.

**Fix.** The bracket behind `ONLY` keeps the position, and the keyword needs its `AS`.

**Cost.** None.

**Test.** `spellings.sql` of `TestVerdicts`.
