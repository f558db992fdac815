package workload

import (
	"fmt"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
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
// {schema} stand for those names, and $name for a column's value.
type form struct {
	columns []column
	key     []int  // the columns by which a client finds its row
	payload int    // the column that holds the token
	seq     string // the column that holds the key's Seq
	value   string // the number that the server makes for a row
	serial  bool   // that number is from a sequence
	timed   bool   // the table has the time column

	before     []string // types and functions; a statement that several tables have runs once
	table      string   // CREATE TABLE, with {columns} for the columns above
	defaults   []string // of those in table, the definitions of the columns that follow {columns}
	partitions []string
	after      []string // indexes and constraints; run once the prefilled rows are in
	refill     string   // stores the rows that a queue or a table of counters begins with
	even       bool     // all workflows are equally busy
	parents    bool     // rows refer to the table of workflows

	spelling    spelling
	statement   string // one in place of the insert, which returns what returns names
	lead        string // a statement that comes before it, under the same Sync
	earlierRows int    // that it stores ahead of the one that the audit follows
	audited     string // a condition for the rows that count as stored; empty means all
	target      string // the table's name in the insert; empty means {table}
	source      string // what follows the list of columns; empty means VALUES with each column's value
	conflict    Conflict
	clause      string   // ON CONFLICT
	batchClause string   // the same for many rows, if it has values of its own
	returns     []string // RETURNING lists, of which each client has one. A uniform workload has only the first.
	bad         []Kind

	checks    []Check          // of what its triggers and functions store
	notifies  bool             // see Notifying
	lockOrder func(*Row) int64 // the key of the row that its trigger locks

	drivers  []string          // the protocol modes that can send it; none means all
	settings map[string]string // what each client sets, in which {client} is its number
	textOnly bool              // a column has no binary form that the benchmark can write
	version  int               // the first PostgreSQL that has all this
}

const (
	identity       = "id bigint GENERATED ALWAYS AS IDENTITY"
	noValue        = "1::bigint"
	timeColumn     = "created_at"
	timeDDL        = timeColumn + " timestamptz NOT NULL DEFAULT now()"
	referenceTable = "CREATE TABLE {table} (" + identity + ", {columns}, " + timeDDL + ")"
	partitions     = 8
)

var basicForms = map[string]*form{
	"returning": reference(func(*form) {}),
	"plain":     reference(func(f *form) { f.returns = []string{""} }),
	"nokey": reference(func(f *form) {
		f.after, f.conflict, f.bad = []string{"CREATE INDEX ON {table} (workflow_id, seq)"}, NoKey, invalidKinds
	}),
	"nothing": reference(func(f *form) {
		f.conflict, f.clause, f.bad = Skip, "ON CONFLICT (workflow_id, seq) DO NOTHING", invalidKinds
	}),
	"upsert":      reference(func(f *form) { f.overwrite("", "") }),
	"counter":     reference(counter),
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
		seq:      "seq",
		value:    "id",
		serial:   true,
		defaults: []string{timeDDL},
		timed:    true,
		table:    referenceTable,
		after:    []string{"ALTER TABLE {table} ADD PRIMARY KEY (id), ADD UNIQUE (workflow_id, seq)"},
		conflict: Reject,
		returns:  []string{"id", "id, " + timeColumn, ""},
		bad:      slices.Concat(invalidKinds, []Kind{Repeat}),
	}
	vary(f)
	return f
}

func counter(f *form) {
	f.table = "CREATE TABLE {table} ({columns}, hits bigint NOT NULL DEFAULT 1, PRIMARY KEY (workflow_id))"
	f.after, f.key, f.value, f.conflict, f.bad = nil, []int{0}, "hits", Count, invalidKinds
	f.columns[0], f.serial, f.timed, f.returns = lastingColumn, false, false, []string{"hits"}
	f.clause = "ON CONFLICT (workflow_id) DO UPDATE SET hits = {name}.hits + 1"
}

var shardColumn = integerColumn("shard", "int NOT NULL", 4, func(r *Row) int64 {
	if r.Kind == BadPartition {
		return -int64(r.Seq)
	}
	return int64(r.Workflow % partitions)
})

func partition(i int, values string) string {
	return fmt.Sprintf("CREATE TABLE {table}_%d PARTITION OF {table} FOR VALUES %s", i, values)
}

func shardPartitions() (statements []string) {
	for i := range partitions {
		statements = append(statements, partition(i, fmt.Sprintf("IN (%d)", i)))
	}
	return statements
}

// dailyPartitions go back from the day after tomorrow.
func dailyPartitions(count int) (statements []string) {
	for i := range count {
		statements = append(statements, partition(i, fmt.Sprintf("FROM (current_date + %d) TO (current_date + %d)", 2-i, 3-i)))
	}
	return statements
}

func partitioned(f *form) {
	f.columns, f.partitions = append(f.columns, shardColumn), shardPartitions()
	f.columns[0], f.key, f.parents = lastingColumn, []int{0, 1, 4}, true
	f.table += " PARTITION BY LIST (shard)"
	f.after = []string{"ALTER TABLE {table} ADD PRIMARY KEY (id, shard), ADD UNIQUE (workflow_id, seq, shard), " +
		"ADD FOREIGN KEY (workflow_id) REFERENCES {schema}.workflows"}
	f.bad = append(f.bad, BadParent, BadPartition)
}

var ownTypes = []string{
	"CREATE TYPE {schema}.state AS ENUM ('queued', 'running', 'done')",
	"CREATE DOMAIN {schema}.percent AS int CHECK (VALUE BETWEEN 0 AND 100)",
}

const limitedDDL = "varchar(16)"

var wideColumns = []column{
	{name: "state", ddl: "{schema}.state", encoder: oneOf("queued", "running", "done"), bad: spoilt{BadSyntax: "paused"}},
	integerColumn("progress", "{schema}.percent", 4, func(r *Row) int64 { return int64(r.hash % 101) }).spoiltBy(spoilt{BadRule: "101"}),
	amountColumn,
	{name: "tags", ddl: "text[]", cast: "::text[]", encoder: encodeTags},
	{name: "digest", ddl: "bytea", cast: "::bytea", encoder: bytea(encodeUUID)},
	{name: "queue", ddl: limitedDDL, encoder: limited("default")},
	dueColumn,
	{name: "labels", ddl: "json", encoder: oneOf(`{"retry":true}`, `[1, 2,3]`)},
}

var (
	amountColumn = column{name: "amount", ddl: "numeric(12, 4)", bare: true, encoder: encodeAmount, bad: spoilt{BadSyntax: "1,50", BadRange: "123456789.5"}}
	dueColumn    = column{name: "due_at", ddl: "timestamptz", cast: "::timestamptz", zoned: true, encoder: encodeTime, bad: spoiltTime}
	scoreColumn  = column{name: "score", ddl: "float8", bare: true, encoder: encodeScore, bad: spoilt{BadSyntax: "null"}}
	noteColumn   = column{name: "note", ddl: "text", encoder: encodeNote}
	countColumn  = integerColumn("count", "int", 4, func(r *Row) int64 { return int64(r.hash % 1000) }).spoiltBy(spoiltInteger)
	totalColumn  = integerColumn("total", "bigint", 8, func(r *Row) int64 { return int64(r.hash >> 24) }).spoiltBy(spoiltInteger)

	// ordinaryColumns has each type about as often as schemas do.
	ordinaryColumns = append([]column{
		noteColumn, noteColumn, noteColumn, countColumn, countColumn, totalColumn, totalColumn, dueColumn,
		{name: "ref", ddl: "uuid", cast: "::uuid", encoder: encodeUUID, bad: spoilt{BadSyntax: "undefined"}},
		{name: "flag", ddl: "boolean", encoder: encodeFlag},
		scoreColumn,
	}, wideColumns...)
)

func wide(f *form) {
	f.before = ownTypes
	f.columns = append(f.columns, wideColumns...)
	f.after = append(f.after, "ALTER TABLE {table} ADD attempt int GENERATED ALWAYS AS (seq % 10) STORED")
	f.bad = append(f.bad, BadLength)
}

// temporal is the upsert with which the Temporal workflow engine appends history.
func temporal() *form {
	const temporalKey = "ON CONFLICT (shard_id, tree_id, branch_id, node_id, txn_id) "
	seq := func(r *Row) int64 { return int64(r.Seq) }
	return &form{
		columns: []column{
			integerColumn("shard_id", "int NOT NULL", 4, func(r *Row) int64 { return int64(r.Workflow % 512) }),
			{name: "tree_id", ddl: "bytea NOT NULL", cast: "::bytea", encoder: bytea(encodeWorkflow)},
			{name: "branch_id", ddl: "bytea NOT NULL", cast: "::bytea", encoder: bytea(encodeWorkflow)},
			integerColumn("node_id", "bigint NOT NULL", 8, seq),
			integerColumn("prev_txn_id", "bigint NOT NULL", 8, func(r *Row) int64 { return int64(r.Token.Index()) }),
			integerColumn("txn_id", "bigint NOT NULL", 8, seq),
			{name: "data", ddl: "bytea NOT NULL", cast: "::bytea", encoder: bytea(encodePayload)},
			{name: "data_encoding", ddl: "varchar(16) NOT NULL", nullable: true, encoder: limited("Proto3")},
		},
		key:         []int{0, 1, 2, 3, 5},
		payload:     6,
		seq:         "node_id",
		value:       noValue,
		table:       "CREATE TABLE {table} ({columns}, PRIMARY KEY (shard_id, tree_id, branch_id, node_id, txn_id))",
		conflict:    Overwrite,
		clause:      temporalKey + "DO UPDATE SET prev_txn_id = $prev_txn_id, data = $data, data_encoding = $data_encoding",
		batchClause: temporalKey + "DO UPDATE SET prev_txn_id = EXCLUDED.prev_txn_id, data = EXCLUDED.data, data_encoding = EXCLUDED.data_encoding",
		returns:     []string{""},
		bad:         []Kind{BadNull, BadLength},
	}
}

// appendValues appends the row's columns in binary, each behind its length.
func (f *form) appendValues(dst []byte, w *Workload, r *Row) []byte {
	for i := range f.columns {
		dst = f.columns[i].appendValue(dst, w, r, wire.Binary)
	}
	return dst
}

// suit returns the form as a workload uses it. A uniform one has a single RETURNING list. Any other has
// every kind of duplicate, each as common as malformed values, and as NULL and CHECK together.
func (f form) suit(s *Spec) *form {
	if s.Uniform {
		f.returns = f.returns[:1]
		return &f
	}
	f.bad = slices.DeleteFunc(slices.Clone(f.bad), func(k Kind) bool { return k == Repeat })
	if slices.Contains(f.bad, BadText) {
		f.bad = append(f.bad, BadText)
	}
	if f.conflict != NoKey && f.conflict != Count {
		f.bad = append(f.bad, Repeat, Repeat, Borrowed, Borrowed, Racing, Racing)
	}
	if (f.conflict == Reject || f.conflict == Skip) && !f.textOnly {
		f.bad = append(f.bad, Old, Old)
	}
	return &f
}
