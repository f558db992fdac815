package merge

import (
	"cmp"
	"math"
	"testing"
	"testing/synctest"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

func TestUnusedQueuesAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{began: time.Now()}
		queueOf := func(table uint32) *queue { return e.queueFor(queueKey{scope: unique.Make(scope{}), table: table}) }
		unused, stalled := queueOf(1), queueOf(2)
		stalled.rows.Add(batch.Entry[*row]{})
		time.Sleep(queueLife / 2)
		recent := queueOf(3)
		time.Sleep(queueLife / 2)
		queueOf(4)
		if !unused.forgotten.Load() || queueOf(1) == unused {
			t.Error("an unused queue was kept")
		}
		if queueOf(2) != stalled || queueOf(3) != recent {
			t.Error("a queue in use was forgotten")
		}
	})
}

func TestSharedQueueOfLoneRowsTakesSmallerBatches(t *testing.T) {
	worthOf := func(rows, tables int) float64 {
		q, shapes := new(queue), make([]shape, tables)
		var entries []batch.Entry[*row]
		for i := range rows {
			s := &shapes[i%tables]
			s.table = cmp.Or(s.table, new(table))
			entries = append(entries, batch.Entry[*row]{Row: &row{shape: s}})
		}
		for range 200 {
			q.weigh(entries)
		}
		return math.Round(q.rows.Worth)
	}
	if lone, one, few := worthOf(40, 40), worthOf(40, 1), worthOf(3, 3); lone != smallRowsAFlush/4 || one != smallRowsAFlush || few != smallRowsAFlush {
		t.Errorf("a flush is worth %v rows of many tables, %v of one, and %v of a few", lone, one, few)
	}
}
