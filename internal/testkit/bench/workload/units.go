package workload

import (
	"strconv"
	"strings"
)

// unitForms store more in each transaction than the row that the audit follows. Their checks tie the rest to that row.
var unitForms = map[string]*form{
	"three-rows": reference(func(f *form) {
		f.addColumn("step int NOT NULL DEFAULT 3")
		f.after = []string{"ALTER TABLE {table} ADD PRIMARY KEY (id), ADD UNIQUE (workflow_id, seq, step)"}
		row := "(" + f.columnList("$")
		f.statement = "INSERT INTO {table} (" + f.columnList("") + ", step) VALUES " + row + ", 1), " + row + ", 2), " + row + ", 3) RETURNING id"
		f.returns, f.earlierRows, f.audited = []string{"id"}, 2, "step = 3"
		f.drivers = []string{"prepared", "text", "unnamed", "prepared", "text", "simple", "prepared"} // a limit of one row would hide the others
		f.checks = []Check{
			{"units are torn", `SELECT count(*) FROM (SELECT FROM {table} WHERE seq > {base} GROUP BY workflow_id, seq
  HAVING array_agg(step ORDER BY id) <> '{1,2,3}' OR min(created_at) <> max(created_at) OR min(payload->>'token') <> max(payload->>'token')) units`},
		}
	}),
	"outbox": reference(func(f *form) {
		f.after = append(f.after, "CREATE TABLE {table}_outbox ("+identity+" PRIMARY KEY, workflow_id uuid, seq int, payload jsonb, "+timeDDL+")")
		f.lead = "INSERT INTO {table}_outbox (workflow_id, seq, payload) VALUES ($workflow_id, $seq, $payload)"
		f.checks = []Check{
			{"rows differ from their messages", "SELECT count(*) FROM {table} t FULL JOIN {table}_outbox o USING (workflow_id, seq) WHERE seq NOT BETWEEN 1 AND {base} " +
				"AND (t.payload, t.created_at) IS DISTINCT FROM (o.payload, o.created_at)"},
			{"messages were stored again", "SELECT count(*) - count(DISTINCT (workflow_id, seq)) FROM {table}_outbox"},
		}
	}),
}

// Lead returns a row that stands for the statement which precedes r's own under its Sync, or nil if there is none.
func (w *Workload) Lead(r *Row) *Row {
	if r.Kind == Select || w.tables[r.Table].lead == "" {
		return nil
	}
	lead := *r
	lead.leads = true
	return &lead
}

// EarlierRows returns how many rows r's statement stores and returns ahead of r.
func (w *Workload) EarlierRows(r *Row) int {
	if r.Kind == Select {
		return 0
	}
	return w.tables[r.Table].earlierRows
}

// complete is expand for SQL that may also have the workload's numbers.
func (w *Workload) complete(sql, table string) string {
	return strings.NewReplacer("{zone}", w.zoneSQL(), "{base}", strconv.Itoa(int(w.Base)), "{clients}", strconv.Itoa(w.Clients), "{attempts}", strconv.Itoa(w.MaxAttempts())).Replace(expand(sql, table))
}
