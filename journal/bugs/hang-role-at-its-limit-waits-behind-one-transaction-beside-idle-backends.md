# A role at its limit waited for one transaction, beside idle backends

Case: `hang-role-at-its-limit-waits-behind-one-transaction-beside-idle-backends`. Found by a model testing at the limits.

**How it showed.** The read got 53300 after 30 s.

**Cause.** While the server refused the login, a request waited for any leased backend that would suit it, however long that had been out. The same held for an idle backend of another login under the same limit.

**Fix.** After 250 ms an idle backend of the login makes way, and after a second one of another login.

**Test.** The case, and `TestIdleBackendMakesWayBesideAnOpenTransactionUnderALimit`.
