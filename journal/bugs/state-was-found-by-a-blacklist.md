# State was found by a blacklist

Cases: `leak-backup-whose-function-is-named-by-a-table`, both `leak-origin-` cases, `loss-backup-of-a-sql-runner-is-aborted-when-pins-are-scarce`,
`loss-origin-is-dropped-for-a-role-that-may-not-ask`, `loss-hardened-role-loses-a-setting-by-its-spelling`, three `loss-setting-` cases, `wrong-computed-real-setting-is-rounded`,
`wrong-function-keeps-the-row-type-of-another-schema`, `hang-column-named-like-a-table-costs-a-backend-for-each-read` and both `hang-locked-table-..-stalls-a-hardened-role` cases.

**How it showed.** A client lost a setting, a backup or an origin that dynamic SQL had made, or the next client found it. A role with a closed catalog waited for tables that it did not use.

**Cause.** The node looked for known ways of leaving state, and shared the backend if it found none. Where it could not read a definition, it printed all functions, which takes their tables' locks.

**Fix.** Only proved work leaves its backend. See [owners](../owners.md). The searches are deleted, but for one of the names in definitions, which a sweep uses.

**Cost.** Clients with unproved code, or a closed catalog, take pins. The two hardened cases no longer demand that there is none.

**Test.** The cases, `TestOwnersAreCappedAndNamed` and `TestNothingLeaksPastABlindProof`.
