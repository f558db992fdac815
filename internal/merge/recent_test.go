package merge

import (
	"strconv"
	"testing"
	"time"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/value"
)

// newRecall returns the recall for a table with a key on its first two slots.
func newRecall(memory *keyMemory, database string, table uint32) *recall {
	c := new(recall)
	c.init(memory, database, &plan.Plan{Table: &catalog.Table{OID: table}, UniqueKeys: [][]int{{0, 1}}})
	return c
}

// keyRow makes an empty string a NULL.
func keyRow(fate flush.Fate, values ...string) *flush.Row {
	r := &flush.Row{Fate: fate, Cells: make([]value.Cell, len(values))}
	for i, v := range values {
		if v != "" {
			r.Cells[i].Bytes = []byte(v)
		}
	}
	return r
}

func guardedJob(rows ...*flush.Row) *flush.Job { return &flush.Job{Guards: plan.GuardKeys, Rows: rows} }

func TestRecallKnowsOnlyStoredKeysOfItsTable(t *testing.T) {
	memory := new(keyMemory)
	c := newRecall(memory, "db", 1)
	c.learn(guardedJob(keyRow(flush.Stored, "a", "b", "x"), keyRow(flush.TurnedAway, "c", "d"), keyRow(flush.Stored, "e", "")), 1)
	for _, test := range []struct {
		name string
		by   *recall
		row  []string
		want bool
	}{
		{"the same key", c, []string{"a", "b", "y"}, true},
		{"another shape of the table", newRecall(memory, "db", 1), []string{"a", "b"}, true},
		{"swapped values", c, []string{"b", "a"}, false},
		{"a row that was not stored", c, []string{"c", "d"}, false},
		{"a NULL", c, []string{"e", ""}, false},
		{"another table", newRecall(memory, "db", 2), []string{"a", "b"}, false},
		{"another database", newRecall(memory, "other", 1), []string{"a", "b"}, false},
	} {
		if got := test.by.repeats(keyRow(flush.Stored, test.row...)); got != test.want {
			t.Errorf("%s: repeats = %t", test.name, got)
		}
	}
}

func TestRecallKeepsNewKeysAndForgetsOldOnes(t *testing.T) {
	const stored, sample = 4_000_000, 10_000
	c := newRecall(new(keyMemory), "db", 1)
	row := func(n int) *flush.Row { return keyRow(flush.Stored, "w", strconv.Itoa(n)) }
	for n := range stored {
		c.learn(guardedJob(row(n)), 1)
	}
	known := func(from int) (count int) {
		for n := range sample {
			if c.repeats(row(from + n)) {
				count++
			}
		}
		return count
	}
	if oldest, newest, never := known(0), known(stored-sample), known(stored); oldest > 3 || newest != sample || never > 3 {
		t.Errorf("of %d keys each, it knows %d of the oldest, %d of the newest and %d never stored", sample, oldest, newest, never)
	}
}

func numberedRows(n int) (rows []*row) {
	for i := range n {
		rows = append(rows, &row{Row: *keyRow(flush.Stored, "w", strconv.Itoa(i))})
	}
	return rows
}

func TestRecallLeavesSmallAndSuspectBatchesToTheServer(t *testing.T) {
	const repeats = 10
	c := newRecall(new(keyMemory), "db", 1)
	if got := c.standIn(plan.GuardKeys, numberedRows(minRecallRows-1), 1); got != plan.GuardKeys {
		t.Errorf("guards %b for a small batch", got)
	}
	for _, r := range numberedRows(repeats) {
		c.learn(guardedJob(&r.Row), 1)
	}
	for size, want := range map[int]plan.Guards{repeats * fewRepeats: plan.GuardRecent, repeats*fewRepeats - 1: plan.GuardKeys} {
		if got := c.standIn(plan.GuardKeys, numberedRows(size), 1); got != want {
			t.Errorf("guards %b for %d repeats in %d rows", got, repeats, size)
		}
	}
}

// audits counts the flights, of twice auditEvery, that are left to the server's guard.
func audits(t *testing.T, c *recall, now time.Duration) (n int) {
	const asked, recalled = plan.GuardKeys | plan.GuardChecks, plan.GuardRecent | plan.GuardChecks
	for range 2 * auditEvery {
		if got := c.standIn(asked, numberedRows(minRecallRows), now); got == asked {
			n++
		} else if got != recalled {
			t.Fatalf("guards %b", got)
		}
	}
	return n
}

func TestRecallIsDoubtedWhenAKeyIsStoredAgain(t *testing.T) {
	c, now := newRecall(new(keyMemory), "db", 1), time.Hour
	job := guardedJob(keyRow(flush.Stored, "a", "b"))
	c.learn(job, now)
	if n := audits(t, c, now); n != 2 {
		t.Errorf("%d audits while trusted", n)
	}
	c.learn(job, now)
	if during, after := audits(t, c, now+minDoubt-1), audits(t, c, now+minDoubt); during != 2*auditEvery || after != 2 {
		t.Errorf("%d audits during the doubt, and %d after", during, after)
	}
}

func TestDoubtGrowsOnlyWhileErrorsKeepComing(t *testing.T) {
	c := newRecall(new(keyMemory), "db", 1)
	c.distrust(time.Hour)
	for want := minDoubt; want < 4*maxDoubt; want *= 2 {
		c.distrust(c.doubtedTill - 1) // changes nothing
		if c.doubt != min(want, maxDoubt) {
			t.Fatalf("doubt = %v, want %v", c.doubt, min(want, maxDoubt))
		}
		c.distrust(c.doubtedTill)
	}
	if c.distrust(c.doubtedTill + 2*maxDoubt); c.doubt != minDoubt {
		t.Errorf("doubt = %v after a long calm", c.doubt)
	}
}
