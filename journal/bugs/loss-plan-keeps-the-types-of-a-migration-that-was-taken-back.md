# A plan kept the types of a migration that was taken back

Case: loss-plan-keeps-the-types-of-a-migration-that-was-taken-back

Found by a model testing tenants and bad rows.

**How it showed.** A statement is prepared while a text column is an integer, and that migration is taken back. New clients' '01234' was then stored as '1234'.

**Cause.** The study joined the memo's facts with a fresh description. Its check failed, but the renewal found the old facts again and kept the plan.

**Fix.** A study ends by parsing its form again, and testing its name, digest and version behind that lock. No plan exists before that.

**Test.** The case, and `TestMigrationsAmidStudiesParsesAndBinds`.
