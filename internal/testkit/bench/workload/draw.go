package workload

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
)

// Drawn is the form that takes a whole workload from the seed.
const Drawn = "drawn"

// pick returns one of the choices. One that is listed twice is twice as likely.
func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// drawForms draws the workload's tables, and replaces its shares, sizes and drivers.
// Any change to what it draws, or in what order, changes the workload of every seed.
func (w *Workload) drawForms() (drawn []*form) {
	random := rand.New(rand.NewPCG(mix(w.Seed), w.Seed))
	w.Tables, w.Payload, w.Workflows = 1+random.IntN(5), pick(random, 100, 200, 200, 400, 800), pick(random, 20_000, 100_000, 200_000)
	w.Selects, w.Transactions = pick(random, 0.005, 0.01, 0.02, 0.04), pick(random, 0.002, 0.005, 0.01, 0.02)
	w.Repeats = pick(random, 0.02, 0.1, 0.3)
	var habits []string
	for range 2 + random.IntN(3) {
		habits = append(habits, pick(random, "prepared", "prepared", "text", "text", "unnamed", "unnamed", "limit", "describe", "deallocate", "simple", "literal"))
	}
	for i := range w.Drivers {
		w.Drivers[i] = habits[i%len(habits)]
	}
	w.drawSessions(random)
	for range w.Tables {
		drawn = append(drawn, drawForm(random))
	}
	return drawn
}

// draft is a form while it is drawn.
type draft struct {
	*form
	random    *rand.Rand
	id        string   // the definition of the column id, if there is one
	unique    []string // the columns of the key
	divided   string   // the column by which the table is partitioned
	method    string   // PARTITION BY
	indexable []string // what further indexes may be on
	updated   []string // the columns that an upsert sets
	secondKey string   // CREATE UNIQUE INDEX
	indexes   int
}

func drawForm(random *rand.Rand) *form {
	d := &draft{random: random, form: &form{
		columns: []column{workflowColumn, seqColumn, eventColumn, payloadColumn},
		key:     []int{0, 1}, payload: 3, seq: "seq", value: noValue, timed: true, before: ownTypes, bad: slices.Clone(invalidKinds),
		conflict: pick(random, Reject, Reject, Reject, Reject, NoKey, NoKey, Skip, Skip, Overwrite, Overwrite, Overwrite, Count),
	}}
	d.updated, d.indexable = []string{"event_type", "payload"}, []string{"(" + timeColumn + ")", "(event_type, " + timeColumn + ")", "USING brin (" + timeColumn + ")"}
	d.drawKeys()
	d.drawParent()
	d.drawPartitions()
	d.drawSecondKey()
	d.drawColumns()
	d.drawIndexes()
	d.drawStatement()
	return d.form
}

func (d *draft) drawKeys() {
	if d.conflict == Count {
		d.columns[0], d.key, d.value, d.timed = lastingColumn, []int{0}, "hits", false
		d.defaults, d.indexable = []string{"hits bigint NOT NULL DEFAULT 1"}, []string{"(event_type)", "(seq)"}
	} else {
		d.defaults = []string{timeDDL}
		d.id = pick(d.random, identity, identity, "id bigserial", "id bigserial", "id serial", "id uuid NOT NULL DEFAULT gen_random_uuid()", "", "")
	}
	if d.id != "" {
		d.value, d.serial = "id", !strings.Contains(d.id, "uuid")
	}
	if d.conflict != Count && d.conflict != NoKey && d.random.IntN(3) == 0 {
		d.key = []int{len(d.columns)}
		d.columns = append(d.columns, column{name: "event_id", ddl: "uuid NOT NULL", cast: "::uuid", ofKey: true, encoder: encodeUUID})
		d.indexable = append(d.indexable, "(workflow_id, seq)")
	}
	for _, i := range d.key {
		d.unique = append(d.unique, d.columns[i].name)
	}
}

func (d *draft) drawParent() {
	if d.random.IntN(3) > 0 {
		return
	}
	owner := lastingColumn
	owner.name = "owner_id"
	d.columns, d.parents, d.bad, d.indexable = append(d.columns, owner), true, append(d.bad, BadParent), append(d.indexable, "(owner_id)")
	d.after = append(d.after, "ALTER TABLE {table} ADD FOREIGN KEY (owner_id) REFERENCES {schema}.workflows"+
		pick(d.random, "", " ON DELETE CASCADE", " DEFERRABLE INITIALLY DEFERRED"))
}

func (d *draft) drawPartitions() {
	if d.random.IntN(4) > 0 {
		return
	}
	switch {
	case d.conflict == NoKey:
		d.divided, d.method, d.partitions = timeColumn, "RANGE", dailyPartitions(pick(d.random, 7, 30, 90))
	case d.conflict != Count && d.random.IntN(2) == 0:
		d.divided, d.method, d.partitions = "shard", "LIST", shardPartitions()
		d.key, d.unique, d.bad = append(d.key, len(d.columns)), append(d.unique, "shard"), append(d.bad, BadPartition)
		d.columns = append(d.columns, shardColumn)
	default:
		d.divided, d.method = d.unique[0], "HASH"
		for count, i := pick(d.random, 4, 8, 32), 0; i < count; i++ {
			d.partitions = append(d.partitions, partition(i, fmt.Sprintf("WITH (MODULUS %d, REMAINDER %d)", count, i)))
		}
	}
}

// drawColumns brings the table to between 6 and 30 columns.
func (d *draft) drawColumns() {
	for _, ddl := range []string{"status text NOT NULL DEFAULT 'new'", "version int NOT NULL DEFAULT 1", "updated_at timestamptz NOT NULL DEFAULT now()"} {
		if d.random.IntN(4) == 0 {
			d.defaults = append(d.defaults, ddl)
		}
	}
	total := 6 + pick(d.random, d.random.IntN(8), d.random.IntN(25))
	for len(d.columns)+len(d.defaults)+min(1, len(d.id)) < total {
		c := pick(d.random, drawnColumns...)
		c.name, c.salt, c.ofKey = fmt.Sprint(c.name, len(d.columns)), d.random.Uint64()|1, d.random.IntN(2) == 0
		c.ddl = strings.ReplaceAll(c.ddl, "{column}", c.name)
		d.allow(slices.Sorted(maps.Keys(c.bad))...)
		switch {
		case c.ddl == limitedDDL:
			d.allow(BadLength)
		case d.random.IntN(2) == 0:
			c.nulls = pick(d.random, 0.05, 0.3, 0.8)
		default:
			c.ddl += " NOT NULL"
		}
		if !c.ofKey {
			d.updated = append(d.updated, c.name)
		}
		d.columns, d.indexable = append(d.columns, c), append(d.indexable, d.indexesOn(&c)...)
	}
	definitions := slices.DeleteFunc(slices.Concat([]string{d.id, "{columns}"}, d.defaults), func(s string) bool { return s == "" })
	if d.table = "CREATE TABLE {table} (" + strings.Join(definitions, ", ") + ")"; d.method != "" {
		d.table += fmt.Sprintf(" PARTITION BY %s (%s)", d.method, d.divided)
	}
}

func (d *draft) allow(kinds ...Kind) {
	for _, kind := range kinds {
		if !slices.Contains(d.bad, kind) {
			d.bad = append(d.bad, kind)
		}
	}
}

// drawSecondKey gives some tables a further unique index, as ORMs write them for a name without case or for soft deletes.
func (d *draft) drawSecondKey() {
	if d.conflict == Reject && d.method == "" && d.random.IntN(4) == 0 {
		d.columns = append(d.columns, column{name: "email", ddl: "varchar(254) NOT NULL", ofKey: true, salt: 1, encoder: encodeEmail})
		d.defaults = append(d.defaults, "deleted_at timestamp(6)")
		d.secondKey = "CREATE UNIQUE INDEX ON {table} " + pick(d.random, "(email)", "(lower(email))", "(email) WHERE deleted_at IS NULL")
	}
}

func (d *draft) indexesOn(c *column) []string {
	switch kind, _, _ := strings.Cut(c.ddl, " "); {
	case kind == "json", kind == "point":
		return nil
	case kind == "text[]":
		return []string{"USING gin (" + c.name + ")"}
	case c.nulls > 0:
		return []string{fmt.Sprintf("(%s) WHERE %[1]s IS NOT NULL", c.name)}
	case kind == "varchar(255)":
		return []string{"(" + c.name + ")", "(" + c.name + " varchar_pattern_ops)"}
	case kind == "text":
		return []string{"(lower(" + c.name + "))"}
	}
	return []string{"(" + c.name + pick(d.random, "", ", seq") + ")"}
}

// drawIndexes gives the table between 1 and 8 indexes.
func (d *draft) drawIndexes() {
	add := func(sql string) { d.after, d.indexes = append(d.after, sql), d.indexes+1 }
	kind, key := "PRIMARY KEY", strings.Join(d.unique, ", ")
	if d.id != "" {
		add("ALTER TABLE {table} ADD PRIMARY KEY (" + strings.TrimSuffix("id, "+d.divided, ", ") + ")")
		kind = "UNIQUE"
	}
	if d.conflict == NoKey {
		add("CREATE INDEX ON {table} (" + key + ")")
	} else {
		add("ALTER TABLE {table} ADD CONSTRAINT {name}_key " + kind + " (" + key + ")")
	}
	if d.conflict == Reject && key == "event_id" && d.method == "" && d.random.IntN(2) == 0 {
		add("ALTER TABLE {table} ADD UNIQUE (workflow_id, seq)")
	}
	if d.secondKey != "" {
		add(d.secondKey)
	}
	total := 1 + pick(d.random, d.random.IntN(4), d.random.IntN(8))
	for _, i := range d.random.Perm(len(d.indexable)) {
		if d.indexes < total {
			add("CREATE INDEX ON {table} " + d.indexable[i])
		}
	}
}

func (d *draft) drawStatement() {
	columns := "ON CONFLICT (" + strings.Join(d.unique, ", ") + ")"
	target := pick(d.random, columns, columns, "ON CONFLICT ON CONSTRAINT {name}_key")
	var touch string
	if slices.ContainsFunc(d.defaults, func(ddl string) bool { return strings.HasPrefix(ddl, "updated_at") }) {
		touch = ", updated_at = now()"
	}
	set := func(value string) string {
		var list []string
		for _, name := range d.updated {
			list = append(list, name+" = "+value+name)
		}
		return target + " DO UPDATE SET " + strings.Join(list, ", ") + touch
	}
	switch d.conflict {
	case Skip:
		d.clause = pick(d.random, target, "ON CONFLICT") + " DO NOTHING"
	case Overwrite:
		where := pick(d.random, "", "", " WHERE {name}.seq <= EXCLUDED.seq")
		d.clause, d.batchClause = set(pick(d.random, "EXCLUDED.", "EXCLUDED.", "$"))+where, set("EXCLUDED.")+where
	case Count:
		d.clause, d.returns = target+" DO UPDATE SET hits = {name}.hits + "+pick(d.random, "1", "EXCLUDED.hits")+touch, []string{"hits"}
		return
	}
	lists := []string{"", "", "*", timeColumn, "workflow_id, seq"}
	if d.id != "" {
		lists = []string{"", "", "*", "id", "id", "id", "id, " + timeColumn, "id, " + timeColumn, "id, seq, event_type"}
	}
	for range 1 + d.random.IntN(3) {
		if list := pick(d.random, lists...); !slices.Contains(d.returns, list) {
			d.returns = append(d.returns, list)
		}
	}
}
