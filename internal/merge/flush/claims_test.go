package flush

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

func TestClaimsPauseWhileThereAreNoRaces(t *testing.T) {
	job := crowdedJob([][]int{{keySlot}})
	guards, p := &job.Rows[0].Form.Shape.Guards, &program{backend: &Backend{prepared: map[*Statement]*prepared{}}, seen: map[uint64]struct{}{}}
	guards.exist, job.Claims = plan.GuardKeys, len(job.Rows)
	expectClaims := func(afterRows int64, want int) {
		t.Helper()
		guards.rows.Add(afterRows)
		guards.turnOn(plan.GuardKeys, 0)
		p.arrange(job)
		if p.claim(); len(p.claimed) != want || p.shapes[0].early != plan.GuardKeys {
			t.Fatalf("there are %d claims, with the guards %b", len(p.claimed), p.shapes[0].early)
		}
	}
	expectClaims(raceRows/2, len(job.Rows))
	p.values = [][]byte{appendInt32(nil, 0)}
	if err := readLostClaim(p, nil); err != nil {
		t.Fatal(err)
	}
	expectClaims(raceRows/2, len(job.Rows))
	expectClaims(raceRows/2, 0)
	if !p.remedy(&wire.Error{Code: codeUnique}, new(batch.Failure), &step{role: forRows}) {
		t.Error("a duplicate has no remedy")
	}
	expectClaims(0, len(job.Rows))
}
