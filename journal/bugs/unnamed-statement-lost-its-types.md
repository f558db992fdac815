# An unnamed statement lost its types

Case: `wrong-unnamed-statement-reads-a-binary-value-as-another-type`. Found by a model testing what passes through.

**How it showed.** An unnamed insert was bound again after its column had become `real`. The binary 5 was stored as 7e-45.

**Cause.** The node did not ask for the types of an unnamed statement whose Bind had arrived, so the next backend inferred them anew.

**Fix.** It asks for those of every statement.

**Cost.** One Describe for each such Parse that passes through, with no round trip.

**Test.** `TestUnnamedStatementKeepsItsTypes` in test/sessions.
