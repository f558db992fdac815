package flush

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestRowsWaitForTheClockToReachTheirTimes(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		b, row := newRow(t, pg.NewDatabase(t, "CREATE TABLE t ()"), "")
		p := &b.program
		for rows := 1; rows <= 4096; rows *= 2 {
			p.begin()
			p.rows, p.pieces = append(make([]*Row, rows-1), row), []piece{{end: rows, encoding: Arrays}}
			p.awaitClock()
			var age int64
			p.query(&ageStatement, step{onRow: func(p *program, _ *step) error {
				age = readDraw(p.values[1]).Value - readDraw(p.values[0]).Value
				return nil
			}})
			if failure := p.runHarmless(); failure != nil || age < int64(rows) {
				t.Fatalf("%d rows would follow %d µs after the start: %v", rows, age, failure)
			}
		}
	})
}
