# A kept statement had another tenant's types

Case: `wrong-tenants-prepared-select-fails-after-another-tenants`. Found by a model testing real clients.

**How it showed.** Each tenant had its own schema and domain, and chose them by `SET LOCAL search_path`. A prepared select failed with 0A000 after another tenant had run the same text.

**Cause.** Clients shared a copy if its result looked the same, but a RowDescription shows no domain or collation.

**Fix.** A copy [serves only the statement that it was parsed for](kept-statement-missed-a-namesake.md).

**Cost.** That of that fix.

**Test.** The case, in test/known/fixed.
