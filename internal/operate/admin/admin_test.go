package admin

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge"
)

func TestParse(t *testing.T) {
	const refused = "refused"
	for query, want := range map[string]string{
		"":                                    "",
		"-- ping":                             "",
		" show\nShapes ; ;PAUSE":              "SHOW SHAPES();PAUSE()",
		"disable merging":                     "DISABLE MERGING()",
		"DISABLE MERGING History; RESUME":     "DISABLE MERGING(history);RESUME()",
		`enable merging App . "My;""Table"`:   `ENABLE MERGING(app.My;"Table)`,
		`disable merging ""`:                  refused, // must not mean all tables
		"disable merging a.":                  refused,
		"disable merging a b":                 refused,
		"disable merging 'a'":                 refused,
		"kill 4194305; resume":                "KILL(4194305);RESUME()",
		"kill":                                refused,
		"kill shop":                           refused,
		"kill 4294967297":                     refused,
		"kill 1.5":                            refused,
		"pause Billing; resume default":       "PAUSE(billing);RESUME(default)",
		"pause a.b":                           refused,
		`pause ""`:                            refused,
		"show":                                refused,
		"pause; select 1":                     refused,
		"show shapes /* unterminated comment": refused,
	} {
		parsed, err := parse([]byte(query))
		var got []string
		for _, cmd := range parsed {
			argument := cmd.table + cmd.upstream
			if cmd.takes == clientPID {
				argument = fmt.Sprint(cmd.pid)
			}
			got = append(got, fmt.Sprintf("%s(%s)", cmd.name, argument))
		}
		if err != nil {
			got = append(got, refused)
		}
		if got := strings.Join(got, ";"); got != want {
			t.Errorf("%q: got %s, want %s", query, got, want)
		}
	}
}

func TestShapeRowsShowRecentWork(t *testing.T) {
	shape := func(table string, rows, flushes int64) merge.ShapeInfo {
		return merge.ShapeInfo{Table: table, Rows: rows, Flushes: flushes, FlushTime: time.Duration(rows) * 2 * time.Millisecond}
	}
	var h history
	start := time.Now()
	h.record(start, nil)
	h.record(start.Add(5*time.Second), []merge.ShapeInfo{shape("busy", 100, 100), shape("idle", 30, 10), shape("evicted", 900, 9)})
	h.record(start.Add(10*time.Second), nil)

	var got []string
	now := []merge.ShapeInfo{shape("idle", 30, 10), shape("evicted", 20, 2), shape("busy", 600, 105), shape("busy", 500, 5)}
	for _, r := range h.rows(start.Add(15*time.Second), now) {
		got = append(got, fmt.Sprint(r.table, " ", r.total.inserts(), r.rate, r.recent.rows/r.recent.flushes, r.recent.millisEach(r.recent.flushing)))
	}
	if want := []string{"busy 1100 100 100 2", "evicted 20 2 10 2", "idle 30 0 3 2"}; !slices.Equal(got, want) {
		t.Errorf("table, inserts, rate, batch and milliseconds: got %q, want %q", got, want)
	}
}
