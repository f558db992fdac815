package workload

// keyedForms send an UPDATE of one workflow's row. The audit is that of the form counter.
var keyedForms = map[string]*form{
	"increment": reference(increment),
	"heartbeat": reference(func(f *form) { increment(f); f.even = true }),
}

// increment keeps the values of a row's first update, and checks those of each.
func increment(f *form) {
	counter(f)
	f.table = `CREATE TABLE {table} (workflow_id uuid PRIMARY KEY, seq int, event_type text, payload jsonb, hits bigint NOT NULL DEFAULT 0,
  last_seq int CHECK (last_seq >= 0), last_event text NOT NULL DEFAULT '') WITH (fillfactor = 20)`
	f.parents, f.refill = true, "INSERT INTO {table} (workflow_id) SELECT id FROM {schema}.workflows"
	f.after = []string{f.refill}
	f.statement = "UPDATE {table} SET hits = hits + 1, last_seq = $seq, last_event = $event_type, seq = COALESCE(seq, $seq), " +
		"event_type = COALESCE(event_type, $event_type), payload = COALESCE(payload, $payload) WHERE workflow_id = $workflow_id RETURNING hits"
}
