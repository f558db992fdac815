# Late calls with a sequence or uuid in a rounded key are skipped

Case: loss-late-calls-with-a-sequence-or-uuid-in-a-rounded-key-are-skipped

Found by a model trying suspected losses.

**How it showed.** A function inserts ON CONFLICT DO NOTHING under the key (device, nextval('s') % 2, date_trunc('second', now())). A migration holds the table, and more callers wait than the node has backends. One device reports four times, 1.1 s apart. Directly all four are stored. Through a node they start in one second, at least one is skipped, and none gets 40001. In a PAUSE the same happens with a key of date_trunc('second', uuid_extract_timestamp(uuidv7())), with WHERE .. NOT IN, and with EXCEPTION WHEN integrity_constraint_violation.

**Cause.** row.mayMeet in internal/plain/late.go takes any value with nextval or a UUID in it for unique, whatever is computed from it. skipWords lacks the other spellings.

**Fix.** Only a bare draw or UUID clears a key. See [one judge of late times](../one-judge-of-times.md).

**Test.** test/known/timed/loss-late-calls-with-a-sequence-or-uuid-in-a-rounded-key-are-skipped.py. For the kind, internal/plain/testdata/late.sql and test/merging/late_test.go.
