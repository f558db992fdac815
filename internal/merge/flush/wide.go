package flush

import (
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
)

// A wide flush has a few rows for each of many tables. What it does for a table costs as much as those rows, and one bad row
// wastes the work of all. So it guards even a table's only row, and seldom makes the tests that only save a table's IDs from
// a rollback: any other table's row can cause one too. See journal/shared-queue.md.

const minWideTables, minWideRows = 4, 8

func (p *program) isWide() bool { return len(p.tables) >= minWideTables && len(p.rows) >= minWideRows }

// needsArrays reports whether a piece should go over arrays however few rows it has. A statement for one row has no guards.
func (p *program) needsArrays(piece *piece) bool {
	return p.isWide() && p.shaped(p.rows[piece.first].Form.Shape).inline != 0
}

// spreadGuards follows a bad row. Each shape would otherwise learn each guard by rolling all the others back.
func (p *program) spreadGuards() {
	for i := 0; p.isWide() && i < len(p.shapes); i++ {
		for _, guard := range [...]plan.Guards{plan.GuardValues, plan.GuardChecks, plan.GuardKeys} {
			p.shapes[i].Guards.turnOn(guard, p.job.Now)
		}
	}
}

// Only setval can bring a long sequence near its end, so wide flushes test one that seldom.
const ampleLasts = 10 * time.Second

// sparesAmple reports whether the flush may do without a shape's ampleStatement.
func (p *program) sparesAmple(s *Shape) bool {
	if !p.isWide() || s.short {
		return false
	}
	due := int64(p.job.Now) >= s.ampleTill.Load()
	if due {
		s.ampleTill.Store(int64(p.job.Now + ampleLasts))
	}
	return !due
}
