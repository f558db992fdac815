# A decimal number in SET was taken for a column

Cases: `crash-upsert-with-decimal-in-set`, `wrong-upsert-with-decimal-in-set-stores-refused-row`. Found by a model testing merged statements, and in
an earlier test of 0.1.0.

**How it showed.** Parsing an upsert with `SET amount = $2 * 1.2` ended the node, even for a role with no rights. Another such upsert stored a row
whose product overflows, which the server refuses.

**Cause.** A pattern over the text of `SET` read `1.2` as `table.column`. Nothing contained a panic in the planner.

**Fix.** The planner works from the parsed expression and its columns. A part that the server would compute while planning is [computed for every
row](../one-flush.md#exactness), so its error is not missed. A panic in a study refuses only that form.

**Cost.** Those parts are computed even for rows that meet no conflict, as they are alone.

**Test.** `TestRoleWithNoRightsMayParseAnUpsertWithADecimalNumber` and the last cases of `own_values.txt` in test/merging;
`TestPanicInAStudyRefusesOnlyThatForm` in internal/merge.
