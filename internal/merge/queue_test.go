package merge

import (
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
