# A revocation list with a byte order mark was ignored

Case: `leak-revocation-list-with-a-byte-order-mark-is-ignored`. Found by a model reading the code for certificates.

**How it showed.** The node logged in to a server that libpq refused.

**Cause.** Go finds no block behind such a mark, and a file without one counts as none.

**Fix.** The list is read as certificates are.

**Test.** The case.
