package audit_test

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/audit"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/load"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestWrongEffectsOfTriggersAreFound(t *testing.T) {
	for name, damage := range map[string]string{
		"uuid7":    "UPDATE %[1]s SET ref = gen_random_uuid() WHERE id = 1",
		"computed": "UPDATE %[1]s SET label = NULL WHERE id = 1",
		"audited":  "INSERT INTO %[1]s_log (row_id, payload) SELECT row_id, payload FROM %[1]s_log LIMIT 1",
		"tallied":  "UPDATE %[1]s_totals SET n = n + 1",
		"touched":  "UPDATE %[1]s SET updated_at = now() WHERE id = 1",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRun(t, load.Config{}, form(name))
			r.exec(damage)
			report, err := audit.Check(t.Context(), r.url, r.w, r.log)
			if harness.Must(t, err); report.Violations[audit.Corrupted] != 1 {
				t.Errorf("want one violation, got %v", report)
			}
		})
	}
}

func TestMissingAndRepeatedNotificationsAreFound(t *testing.T) {
	const insert = "INSERT INTO %[1]s (workflow_id, seq, event_type, payload) VALUES (gen_random_uuid(), 1, '', '1')"
	r := newRun(t, load.Config{}, form("notifying"))
	listener, err := audit.Listen(t.Context(), r.url, r.w)
	harness.Must(t, err)
	r.exec(insert)
	r.exec(insert)
	r.exec("SELECT pg_notify('%[1]s', max(id)::text) FROM %[1]s")
	r.exec("SET session_replication_role = replica; " + insert)
	var report audit.Report
	if harness.Must(t, listener.Check(t.Context(), &report)); report.Violations[audit.Lost] != 1 || report.Violations[audit.Phantom] != 1 || len(report.Examples) != 2 {
		t.Errorf("want one missing and one repeated, got %v", report.Examples)
	}
}
