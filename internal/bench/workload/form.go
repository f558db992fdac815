package workload

import (
	"slices"

	"pgcarpool/internal/wire"
)

// Conflict is what a statement does when its key is taken.
type Conflict uint8

// The conflict rules.
const (
	NoKey     Conflict = iota // the table has no unique index
	Reject                    // error 23505
	Skip                      // DO NOTHING
	Overwrite                 // DO UPDATE, with the new row's values
	Count                     // DO UPDATE, adding one to a counter kept for each workflow
)

// form is a table and the insert that goes with it. In its SQL, {table} and
// {schema} stand for those names.
type form struct {
	columns []column
	key     []int    // the columns by which a client finds its row
	payload int      // the column that holds the token
	value   string   // the number that the server makes for a row
	table   string   // CREATE TABLE, with {columns} for the columns above
	after   []string // indexes and partitions; run once any prefilled rows are in
	types   []string
	parents bool // rows refer to the table of workflows

	conflict Conflict
	clause   string // ON CONFLICT
	rebound  []int  // columns that the clause sets to their value, given a second time
	returns  bool
	bad      []Kind
}

const (
	identity       = "id bigint GENERATED ALWAYS AS IDENTITY"
	referenceTable = "CREATE TABLE {table} (" + identity + ", {columns}, created_at timestamptz NOT NULL DEFAULT now())"
	partitions     = 8
)

var forms = map[string]*form{
	"returning": reference(func(*form) {}),
	"plain":     reference(func(f *form) { f.returns = false }),
	"nokey": reference(func(f *form) {
		f.after, f.conflict, f.bad = []string{"CREATE INDEX ON {table} (workflow_id, seq)"}, NoKey, invalidKinds
	}),
	"nothing": reference(func(f *form) {
		f.conflict, f.clause, f.bad = Skip, "ON CONFLICT (workflow_id, seq) DO NOTHING", invalidKinds
	}),
	"upsert": reference(func(f *form) {
		f.conflict, f.bad = Overwrite, invalidKinds
		f.clause = "ON CONFLICT (workflow_id, seq) DO UPDATE SET event_type = EXCLUDED.event_type, payload = EXCLUDED.payload"
	}),
	"counter": reference(func(f *form) {
		f.table = "CREATE TABLE {table} ({columns}, hits bigint NOT NULL DEFAULT 1, PRIMARY KEY (workflow_id))"
		f.after, f.key, f.value, f.conflict, f.bad = nil, []int{0}, "hits", Count, invalidKinds
		f.clause = "ON CONFLICT (workflow_id) DO UPDATE SET hits = {name}.hits + 1"
	}),
	"partitioned": reference(partitioned),
	"wide":        reference(wide),
	"temporal":    temporal(),
}

var invalidKinds = []Kind{BadCheck, BadNull, BadText}

// reference returns the reference form, as changed by vary.
func reference(vary func(*form)) *form {
	f := &form{
		columns:  []column{workflowColumn, seqColumn, eventColumn, payloadColumn},
		key:      []int{0, 1},
		payload:  3,
		value:    "id",
		table:    referenceTable,
		after:    []string{"ALTER TABLE {table} ADD PRIMARY KEY (id), ADD UNIQUE (workflow_id, seq)"},
		conflict: Reject,
		returns:  true,
		bad:      slices.Concat(invalidKinds, []Kind{Repeat}),
	}
	vary(f)
	return f
}

func partitioned(f *form) {
	f.columns = append(f.columns, integerColumn("shard", "int NOT NULL", 4, func(r *Row) int64 {
		if r.Kind == BadPartition {
			return -int64(r.Seq)
		}
		return int64(r.Workflow % partitions)
	}))
	f.key, f.parents = []int{0, 1, 4}, true
	f.table += " PARTITION BY LIST (shard)"
	f.after = nil
	for digit := range byte(partitions) {
		n := string('0' + digit)
		f.after = append(f.after, "CREATE TABLE {table}_"+n+" PARTITION OF {table} FOR VALUES IN ("+n+")")
	}
	f.after = append(f.after, "ALTER TABLE {table} ADD PRIMARY KEY (id, shard), ADD UNIQUE (workflow_id, seq, shard), "+
		"ADD FOREIGN KEY (workflow_id) REFERENCES {schema}.workflows")
	f.bad = append(f.bad, BadParent, BadPartition)
}

func wide(f *form) {
	f.types = []string{
		"CREATE TYPE {schema}.state AS ENUM ('queued', 'running', 'done')",
		"CREATE DOMAIN {schema}.percent AS int CHECK (VALUE BETWEEN 0 AND 100)",
	}
	f.columns = append(f.columns,
		column{name: "state", ddl: "{schema}.state NOT NULL", encode: oneOf("queued", "running", "done")},
		integerColumn("progress", "{schema}.percent", 4, func(r *Row) int64 { return int64(r.hash % 101) }),
		column{name: "amount", ddl: "numeric(12, 4)", bare: true, encode: encodeAmount},
		column{name: "tags", ddl: "text[]", cast: "::text[]", encode: encodeTags},
		column{name: "digest", ddl: "bytea", cast: "::bytea", encode: bytea(encodeWorkflow)},
		column{name: "queue", ddl: "varchar(16)", encode: limited("default")},
		column{name: "due_at", ddl: "timestamptz", cast: "::timestamptz", encode: encodeTime},
		column{name: "labels", ddl: "json", encode: oneOf(`{"retry":true}`, `[1, 2,3]`)},
	)
	f.after = append(f.after, "ALTER TABLE {table} ADD attempt int GENERATED ALWAYS AS (seq % 10) STORED")
	f.bad = append(f.bad, BadLength)
}

// temporal is the upsert with which the Temporal workflow engine appends history.
func temporal() *form {
	seq := func(r *Row) int64 { return int64(r.Seq) }
	return &form{
		columns: []column{
			integerColumn("shard_id", "int NOT NULL", 4, func(r *Row) int64 { return int64(r.Workflow % 512) }),
			{name: "tree_id", ddl: "bytea NOT NULL", cast: "::bytea", encode: bytea(encodeWorkflow)},
			{name: "branch_id", ddl: "bytea NOT NULL", cast: "::bytea", encode: bytea(encodeWorkflow)},
			integerColumn("node_id", "bigint NOT NULL", 8, seq),
			integerColumn("prev_txn_id", "bigint NOT NULL", 8, func(r *Row) int64 { return int64(r.Token.Index()) }),
			integerColumn("txn_id", "bigint NOT NULL", 8, seq),
			{name: "data", ddl: "bytea NOT NULL", cast: "::bytea", encode: bytea(encodePayload)},
			{name: "data_encoding", ddl: "varchar(16) NOT NULL", nullable: true, encode: limited("Proto3")},
		},
		key:      []int{0, 1, 2, 3, 5},
		payload:  6,
		value:    "1::bigint",
		table:    "CREATE TABLE {table} ({columns}, PRIMARY KEY (shard_id, tree_id, branch_id, node_id, txn_id))",
		conflict: Overwrite,
		clause:   "ON CONFLICT (shard_id, tree_id, branch_id, node_id, txn_id) DO UPDATE SET ",
		rebound:  []int{4, 6, 7},
		bad:      []Kind{BadNull, BadLength},
	}
}

// appendValues appends the row's columns, each behind its length.
func (f *form) appendValues(dst []byte, w *Workload, r *Row, format wire.Format) []byte {
	for i := range f.columns {
		dst = f.columns[i].appendValue(dst, w, r, format)
	}
	return dst
}
