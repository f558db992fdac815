package workload

import (
	"strconv"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// keyedForms update or delete one row by its key.
var keyedForms = map[string]*form{
	"increment": reference(increment),
	"heartbeat": reference(func(f *form) { increment(f); f.even = true }),
	dequeueForm: dequeue(),
}

// increment keeps the values of a row's first update, and checks those of each. The audit is that of the form counter.
func increment(f *form) {
	counter(f)
	f.table = `CREATE TABLE {table} (workflow_id uuid PRIMARY KEY, seq int, event_type text, payload jsonb, hits bigint NOT NULL DEFAULT 0,
  last_seq int CHECK (last_seq >= 0), last_event text NOT NULL DEFAULT '') WITH (fillfactor = 20)`
	f.parents, f.refill = true, "INSERT INTO {table} (workflow_id) SELECT id FROM {schema}.workflows"
	f.after = []string{f.refill}
	f.statement = "UPDATE {table} SET hits = hits + 1, last_seq = $seq, last_event = $event_type, seq = COALESCE(seq, $seq), " +
		"event_type = COALESCE(event_type, $event_type), payload = COALESCE(payload, $payload) WHERE workflow_id = $workflow_id RETURNING hits"
}

const dequeueForm = "dequeue"

func queuedID(r *Row) int64 { return int64(r.Token) + 1 }

// dequeue has each attempt delete a row of its own from a queue. The table is a copy of the full queue, whose rows
// count as stored once they are gone from there. So the audit is that of an insert.
func dequeue() *form {
	id := integerColumn("id", "bigint PRIMARY KEY", 8, queuedID).spoiltBy(spoiltInteger)
	payload := column{name: "payload", ddl: "text", encoder: func(dst []byte, _ *Workload, r *Row, _ wire.Format) []byte {
		return append(strconv.AppendUint(append(dst, "{"+tokenLabel...), uint64(r.Token), 10), '}')
	}}
	const refill = `INSERT INTO {table} SELECT token + 1, '{` + tokenLabel + `' || token || '}'
  FROM (SELECT (c::bigint << 32) + n AS token FROM generate_series(0, {clients} - 1) c, generate_series(0, {attempts} - 1) n ORDER BY 1) tokens;
TRUNCATE {table}_queue; INSERT INTO {table}_queue TABLE {table}; ANALYZE {table}, {table}_queue`
	return &form{
		columns: []column{id, payload}, key: []int{0}, payload: 1, seq: "0", value: "id",
		table: "CREATE TABLE {table} ({columns})",
		after: []string{"CREATE TABLE {table}_queue (LIKE {table} INCLUDING INDEXES)", refill}, refill: refill,
		audited:   "NOT EXISTS (SELECT FROM {table}_queue q WHERE q.id = {name}.id)",
		statement: "DELETE FROM {table}_queue WHERE id = $id AND payload = $payload RETURNING id, payload",
		returns:   []string{"id, payload"}, bad: []Kind{BadSyntax},
	}
}
