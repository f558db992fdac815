# A projection stayed old if its table had another owner

Case: `wrong-projection-stays-old-if-its-table-has-another-owner`. Found by the model whose [fix](rules-for-kept-code-closed-backends.md) left it.

**How it showed.** New clients got the old projection for as long as the backend lived.

**Cause.** Such a table had no version. A look-up must not read it, since its owner could make that run code as any role.

**Fix.** Its version is the server's count of its changed rows, which is the same for all roles and runs nobody's code.

**Cost.** A change that is rolled back, or a reset of the statistics, also closes the backends that have used a projection.

**Later.** A session reports its counts up to ten seconds late, so such a backend now [serves no newer client](../settings-at-a-login.md#projections-that-the-node-cannot-read).

**Test.** The case.
