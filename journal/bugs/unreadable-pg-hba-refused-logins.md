# An unreadable pg_hba.conf refused logins

Case: `wrong-unreadable-pg-hba-file-fails-all-logins`. Found by a model testing the fixes of logins.

**How it showed.** On 15 the server went on with its loaded rules, and the node refused everyone.

**Cause.** The fix of [ident-looked-like-trust](ident-looked-like-trust.md) passed on the error of `pg_hba_file_rules()`.

**Fix.** That counts as having no right to read the rules.

**Test.** The case.
