# The forms of a wide table exhausted memory

Case: `crash-partial-updates-of-a-wide-table-exhaust-memory`. Found by a model testing under stress.

**How it showed.** Updates of three changing columns out of 400 grew a node past 512 MB.

**Cause.** Each form kept its own copy of the table's facts, and its plan pointed into the builder, which has a record for each column. The cache counted forms, not bytes.

**Fix.** Equal answers of the catalog share one decoding, and a plan is copied out of its builder. The cache is weighed by an estimate, up to 256 MiB or an eighth of the memory limit. An evicted form leaves the table of spellings too. The case ends at 162 MB.

**Tried.** With shared facts and the weight alone, the node still died after 5,246 forms: nothing had counted the builder.

**Cost.** Under a small memory limit fewer plans are kept, and more are studied again.

**What remains.** A backend's prepared statements keep evicted forms alive. They are bounded in number only.

**Tests.** `TestFormsOfAWideTableShareItsDefinition` and `TestLongFormsAreKeptOnlyUpToTheirWeight`.
