# One client's plan served another

**Found by:** a model testing prepared statements and sequences (`loss-function-empties-the-permanent-table-for-a-temporary-one`,
`loss-shared-statement-hits-a-shadowed-table`, `leak-cached-plan-gives-a-tenant-anothers-rows`, `leak-view-lists-other-clients-prepared-statements`,
`leak-prepare-is-left-for-the-next-client`, `wrong-function-keeps-another-clients-time-zone`, `wrong-shared-statement-keeps-another-clients-constant`).

**How it showed:** A `DELETE` meant for a temporary table emptied the permanent one. Tenants got another's rows, time zone or `'now'`, and
could read each other's statements.

**Cause:** Backends kept prepared statements, shared by their text, and functions' plans.

**Fix:** The scrub drops all statements and plans. A backend with a temporary schema serves only clients that have had one.

**Cost:** About 0.5 ms of the server's time for each transaction that passes through. See [the design](../plans-end-with-the-lease.md).

**Test:** test/sessions/testdata/plans.txt, played by `TestQuietScripts`. `TestCommonWorkCostsNoErrorAndNoBackend` expected clients with
temporary functions to share a backend from their first use. It now has one such client, after twelve that have none.
