package flush

import (
	"fmt"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
)

// The slots of a crowdedJob.
const (
	constantSlot = iota
	kindSlot
	ownerSlot
	keySlot
)

// crowdedJob returns rows of a crowded table that suit a COPY.
func crowdedJob(keys [][]int, searched ...int) *Job {
	shape := &Shape{Table: new(Table), Plan: &plan.Plan{
		Table: new(catalog.Table), Slots: make([]plan.Slot, keySlot+1), Keys: keys, KeyOrder: slices.Concat(keys...), Copy: new(plan.Copy), Searched: searched,
	}}
	shape.Table.crowded.Store(crowdedFlushes)
	form, job := &Form{Shape: shape, list: noList}, &Job{Near: true}
	for n := range 100 {
		r := &Row{Form: form}
		for _, v := range []int{0, n / 2 % 3, n * 37 % 100, n * 11 % 100} {
			r.Cells = append(r.Cells, value.Cell{Bytes: appendInt32(nil, v), Format: allBinary[0]})
		}
		r.Prepare(false)
		job.Rows = append(job.Rows, r)
	}
	return job
}

func TestLikeRowsFollowEachOther(t *testing.T) {
	for _, c := range []struct {
		encoding     Encoding
		keys         [][]int
		searched     []int
		rising, runs int // that slot rises in so many runs
	}{
		{Copy, nil, []int{ownerSlot, keySlot}, ownerSlot, 1},
		{Copy, nil, []int{constantSlot, ownerSlot, kindSlot}, ownerSlot, 3},
		{Copy, [][]int{{keySlot}}, []int{ownerSlot, keySlot}, keySlot, 1},
		{Copy, [][]int{{keySlot}}, []int{kindSlot, keySlot}, keySlot, 3},
		{Arrays, nil, []int{ownerSlot, kindSlot}, ownerSlot, 3},
		{Arrays, [][]int{{keySlot}}, []int{kindSlot, keySlot}, keySlot, 1},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			p := program{backend: new(Backend)}
			job := crowdedJob(c.keys, c.searched...)
			job.Near = c.encoding == Copy
			if p.arrange(job); len(p.pieces) != 1 || p.pieces[0] != (piece{end: 100, encoding: c.encoding}) {
				t.Fatalf("the pieces are %v", p.pieces)
			}
			rows, runs := p.rows, 1
			for i, r := range rows[1:] {
				if r.prefix(c.rising) < rows[i].prefix(c.rising) {
					runs++
				}
			}
			if runs != c.runs {
				t.Errorf("there are %d runs", runs)
			}
		})
	}
}
