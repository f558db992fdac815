# A function missed prepared statements when look-ups were scarce

Case: wrong-function-misses-prepared-statements-when-look-ups-are-scarce

Found by a model testing at the limits.

**How it showed.** With no backend free for a look-up, a function that the node had not read found none of its client's prepared statements.

**Cause.** Statements were lent to code that is not proved, but not to code that could not be read.

**Fix.** A statement whose look-up has failed is lent what unproved code that shares backends is: all, if one came from PREPARE or there are at most 16. To lend a driver's whole cache at each failed look-up would feed the overload that causes them.

**Test.** The case, and the scripts of `test/sessions`.
