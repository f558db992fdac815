# `check` was silent about rights that commits and settings need

Found by a model that revoked each function and catalog table in turn. Another repeated that after later fixes, and found four more functions.

**How it showed.** Without `pg_current_xact_id_if_assigned`, a `COMMIT` failed with 42501. Without `pg_cast`, a function's custom setting was lost. Both had worked on 0.1.0, and `check` reported nothing.

**Cause.** It tested only the rights without which a login is refused.

**Fix.** It also warns of these two groups, and the changelog has the upgrade step. The loss itself [is open](still-open.md).

**Cost.** Two more queries for each database, in `check` alone.

**Judged on paper.** Refusing those logins would lock out roles whose statements never need these rights.

**Test.** `TestCheckNamesTheRolesThatWouldBeRefused` in test/operation, which failed without the fix.
