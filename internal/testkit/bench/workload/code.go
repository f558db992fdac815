package workload

import (
	"strings"
)

// codeForms are the reference form with a function or a trigger of the application's.
var codeForms = map[string]*form{
	"uuid7": reference(func(f *form) {
		f.before = []string{`CREATE FUNCTION {schema}.uuid7() RETURNS uuid LANGUAGE sql AS $$SELECT encode(set_bit(set_bit(overlay(uuid_send(gen_random_uuid())
  placing substring(int8send(floor(extract(epoch from clock_timestamp()) * 1000)::bigint) from 3) from 1 for 6), 52, 1), 53, 1), 'hex')::uuid$$`}
		f.addColumn("ref uuid NOT NULL DEFAULT {schema}.uuid7()")
		f.checks = []Check{{"rows lack a UUID of their own", "SELECT count(*) - count(DISTINCT ref) FILTER (WHERE substr(ref::text, 15, 1) = '7') FROM {table}"}}
	}),
	"computed": reference(func(f *form) {
		f.addColumn("label text")
		f.after = append(f.after, "UPDATE {table} SET label = upper(event_type) || seq")
		f.addTrigger("BEFORE", "NEW.label := upper(NEW.event_type) || NEW.seq")
		f.checks = []Check{{"rows have a wrong label", "SELECT count(*) FROM {table} WHERE label IS DISTINCT FROM upper(event_type) || seq"}}
	}),
	"audited": reference(func(f *form) {
		f.after = append(f.after, "CREATE TABLE {table}_log ("+identity+" PRIMARY KEY, at timestamptz DEFAULT clock_timestamp(), who text DEFAULT current_user, "+
			"action text, row_id bigint, payload jsonb)", "INSERT INTO {table}_log (row_id, payload) SELECT id, payload FROM {table}")
		f.addTrigger("AFTER", "INSERT INTO {table}_log (action, row_id, payload) VALUES (TG_OP, NEW.id, NEW.payload)")
		f.checks = []Check{
			{"rows differ from their log", "SELECT count(*) FROM {table} t FULL JOIN {table}_log l ON row_id = t.id WHERE t.payload IS DISTINCT FROM l.payload"},
			{"rows were logged again", "SELECT count(*) - count(DISTINCT row_id) FROM {table}_log"},
		}
	}),
	"notifying": reference(func(f *form) {
		f.notifies = true
		f.addTrigger("AFTER", "PERFORM pg_notify('{table}', NEW.id::text)")
	}),
	"appended": reference(func(f *form) {
		f.table = strings.Replace(f.table, "now()", "clock_timestamp()", 1)
		f.after = append(f.after, `CREATE FUNCTION {table}_append(uuid, int, text, jsonb) RETURNS bigint LANGUAGE plpgsql AS $$DECLARE made bigint; BEGIN
  INSERT INTO {table} (workflow_id, seq, event_type, payload) VALUES ($1, $2, $3, $4) RETURNING id INTO made; RETURN made; END$$`)
		f.statement, f.returns = "SELECT {table}_append("+f.columnList("$")+")", []string{"id"}
	}),
	"looked-up": reference(lookedUp),
	"with": reference(func(f *form) {
		lookedUp(f)
		f.statement = "WITH w AS (SELECT rank FROM {schema}.workflows WHERE id = $workflow_id) INSERT INTO {table} (" + f.columnList("") +
			", rank) SELECT " + f.columnList("$") + ", rank FROM w RETURNING id"
	}),
	"tallied": reference(func(f *form) {
		const tally = "SELECT part, count(*) AS n FROM {table} GROUP BY 1"
		f.lockOrder = func(r *Row) int64 { return int64(r.Workflow % 1024) }
		f.columns = append(f.columns, integerColumn("part", "int NOT NULL", 4, f.lockOrder))
		f.after = append(f.after, "CREATE TABLE {table}_totals (part int PRIMARY KEY, n bigint) WITH (fillfactor = 20)", "INSERT INTO {table}_totals "+tally)
		f.addTrigger("AFTER", "INSERT INTO {table}_totals AS t (part, n) VALUES (NEW.part, 1) ON CONFLICT (part) DO UPDATE SET n = t.n + 1")
		f.checks = []Check{{"totals are wrong", "SELECT count(*) FROM {table}_totals t FULL JOIN (" + tally + ") r USING (part) WHERE t.n IS DISTINCT FROM r.n"}}
	}),
	"touched": reference(func(f *form) { // for share-transaction
		f.timed, f.returns = false, []string{"id", ""}
		f.addColumn("updated_at timestamptz DEFAULT now()")
		f.after = append(f.after, "ALTER TABLE {table} ALTER updated_at DROP DEFAULT")
		f.addTrigger("BEFORE", "NEW.updated_at := now()")
		f.checks = []Check{{"rows have two times", "SELECT count(*) FROM {table} WHERE updated_at IS DISTINCT FROM " + timeColumn}}
	}),
}

func lookedUp(f *form) {
	f.columns[0], f.parents = lastingColumn, true
	f.addColumn("rank bigint DEFAULT -1")
	f.returns = []string{"id"}
	f.statement = "INSERT INTO {table} (" + f.columnList("") + ", rank) VALUES (" + f.columnList("$") +
		", (SELECT rank FROM {schema}.workflows WHERE id = $workflow_id)) RETURNING id"
	f.checks = []Check{{"rows have a wrong rank", "SELECT count(*) FROM {table} t JOIN {schema}.workflows w ON w.id = workflow_id WHERE (t.rank IN (-1, w.rank)) IS NOT TRUE"}}
}

func (f *form) addColumn(ddl string) {
	f.table, f.defaults = strings.TrimSuffix(f.table, ")")+", "+ddl+")", append(f.defaults, ddl)
}

func (f *form) addTrigger(when, body string) {
	f.after = append(f.after, "CREATE FUNCTION {table}_fired() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN "+body+"; RETURN NEW; END$$",
		"CREATE TRIGGER fired "+when+" INSERT ON {table} FOR EACH ROW EXECUTE FUNCTION {table}_fired()")
}

// Check is a query that counts what is wrong, besides the rows that clients have sent.
type Check struct{ What, SQL string }

// Checks returns those of all tables.
func (w *Workload) Checks() (all []Check) {
	for _, t := range w.tables {
		for _, c := range t.checks {
			all = append(all, Check{c.What + " in " + t.name, w.complete(c.SQL, t.name)})
		}
	}
	return all
}

// Notifying returns the tables that send each new row's ID on the channel of their name.
func (w *Workload) Notifying() (tables []string) {
	for _, t := range w.tables {
		if t.notifies {
			tables = append(tables, t.name)
		}
	}
	return tables
}
