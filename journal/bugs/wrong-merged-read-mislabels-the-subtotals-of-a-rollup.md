# A merged read mislabelled the subtotals of a ROLLUP

Case: `wrong-merged-read-mislabels-the-subtotals-of-a-rollup`. Found by a model trying public bug reports.

**How it showed.** The subtotal of the open tickets was labelled 'closed', with no error.

**Cause.** Every compared literal behind the first `WHERE` became a parameter. The server matches a `GROUP BY` with the select list by spelling, and so no longer saw one expression.

**Fix.** The scanner follows brackets and clauses (`convoy/form/place.go`). It lifts only in a `WHERE` that lies in nothing but `FROM`, `WITH` and other `WHERE` clauses.

**Test.** The case, and `TestLiftLeavesWhatTheServerMatchesBySpelling`.
