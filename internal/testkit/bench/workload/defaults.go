package workload

import (
	"fmt"
	"strings"
)

// drawnDefault is a column that inserts leave to the server.
type drawnDefault struct {
	ddl   string
	right string // a condition that it meets in a row that was never updated, in which {zone} is that of the row's client
}

// drawnDefaults has the defaults that ORMs and their users write.
var drawnDefaults = []drawnDefault{
	{"status text NOT NULL DEFAULT 'new'", "status = 'new'"},
	{"version int NOT NULL DEFAULT 1", "version = 1"},
	{"updated_at timestamptz NOT NULL DEFAULT now()", "updated_at = " + timeColumn},
	{"archived boolean NOT NULL DEFAULT false", "NOT archived"},
	{"meta jsonb NOT NULL DEFAULT '{}'", "meta = '{}'"},
	{"marks text[] NOT NULL DEFAULT '{}'", "marks = '{}'"},
	{"public_id uuid NOT NULL DEFAULT gen_random_uuid()", "substr(public_id::text, 15, 1) = '4'"},
	{"written_at timestamp(3) NOT NULL DEFAULT CURRENT_TIMESTAMP", "written_at = (" + timeColumn + " AT TIME ZONE {zone})::timestamp(3)"}, // Prisma
	{"utc_at timestamp NOT NULL DEFAULT (now() AT TIME ZONE 'utc')", "utc_at = " + timeColumn + " AT TIME ZONE 'utc'"},
	{"written_on date NOT NULL DEFAULT CURRENT_DATE", "written_on = (" + timeColumn + " AT TIME ZONE {zone})::date"},
	{"expires_at timestamptz DEFAULT now() + interval '720 hours'", "expires_at = " + timeColumn + " + interval '720 hours'"},
	{"epoch_ms bigint NOT NULL DEFAULT (extract(epoch FROM now()) * 1000)", "epoch_ms = (extract(epoch FROM " + timeColumn + ") * 1000)::bigint"},
	{"logged_at timestamptz NOT NULL DEFAULT clock_timestamp()", "logged_at > " + timeColumn + " - interval '1 second'"},
	{"written_by text NOT NULL DEFAULT current_user", "written_by <> ''"},
	{"bucket int GENERATED ALWAYS AS (seq % 16) STORED", "bucket = seq % 16"},
}

// usualDefaults is how many of the first of those are on a quarter of the tables. Each of the others is on a tenth.
const usualDefaults = 3

// drawDefaults adds columns with defaults, and has the audit check them where no upsert can have changed the row.
func (d *draft) drawDefaults() {
	for i, c := range drawnDefaults {
		odds := 10
		if i < usualDefaults {
			odds = 4
		}
		if d.random.IntN(odds) > 0 {
			continue
		}
		if d.defaults = append(d.defaults, c.ddl); d.conflict <= Skip {
			name, _, _ := strings.Cut(c.ddl, " ")
			d.checks = append(d.checks, Check{"rows have a wrong " + name, "SELECT count(*) FROM {table} WHERE seq > {base} AND (" + c.right + ") IS NOT TRUE"})
		}
	}
}

// zoneSQL returns an expression for the time zone of the client that has sent a stored row.
func (w *Workload) zoneSQL() string {
	if w.Uniform {
		return "current_setting('TimeZone')"
	}
	var names []string
	for client := range zones {
		names = append(names, w.zone(client).name)
	}
	return fmt.Sprintf("('{%s}'::text[])[((payload->>'token')::bigint >> 32) %% %d + 1]", strings.Join(names, ","), len(names))
}
