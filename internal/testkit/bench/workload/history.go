package workload

import (
	"math/rand/v2"
	"strings"
)

// History is the form that draws a workload like the main job's: up to three tables that are only appended to, and 1% other work.
const History = "history"

// drawHistory is drawForms for History.
func (w *Workload) drawHistory() (drawn []*form) {
	w.drawForms() // for its sizes and drivers
	random := rand.New(rand.NewPCG(w.Seed, mix(w.Seed)))
	w.Tables = pick(random, 1, 1, 2, 3)
	other := pick(random, [2]float64{0.009, 0.001}, [2]float64{0.0075, 0.0025}, [2]float64{0.005, 0.005})
	w.Selects, w.Transactions = other[0], other[1]
	for len(drawn) < w.Tables {
		if f := drawForm(random); f.isHistory() {
			drawn = append(drawn, f)
		}
	}
	return drawn
}

// isHistory reports whether rows get a rising ID, never change, and have a moderate number of columns and indexes.
func (f *form) isHistory() bool {
	const mostColumns, mostIndexes = 12, 4
	indexes := 0
	for _, sql := range f.after {
		if strings.Contains(sql, "INDEX") || strings.Contains(sql, "UNIQUE") || strings.Contains(sql, "PRIMARY KEY") {
			indexes++
		}
	}
	return f.serial && f.conflict <= Skip && len(f.columns) <= mostColumns && indexes <= mostIndexes
}
