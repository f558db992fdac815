# A search path was read as SQL

Case: `loss-schema-with-two-hyphens-escapes-the-proof`. Found by a model testing what passes through.

**How it showed.** Nothing in the schema `acme--eu` was proved, yet all counted as plain. A crash lost its rows, and its settings and IDs reached the next client.

**Cause.** A path, and the text of a `nextval`, went through the SQL lexer, to which `--` begins a comment. The server has a simpler reader for those.

**Fix.** `splitNames` takes only quoted names and plain words. Any other text is an unknown path or sequence. So is a number in `SET search_path`, an OID with a leading zero, and a name beyond ASCII
unless both encodings are UTF8. The type of `pg_input_is_valid` must be as plain, or the call makes an owner.

**Cost.** Under an unknown path, a name that is in many schemas is read in all of them.

**Test.** `spellings.sql` of `TestVerdicts`, and `TestGeneratedStatementsHideNothingFromTheProof`.
