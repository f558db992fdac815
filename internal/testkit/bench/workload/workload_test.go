package workload

import (
	"math"
	"slices"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

func build(t *testing.T, vary func(*Spec)) *Workload {
	t.Helper()
	spec := Defaults()
	vary(&spec)
	w, err := New(spec)
	if err != nil {
		t.Fatal(err)
	}
	return w
}

func TestRowsFollowTheSpec(t *testing.T) {
	const clients, each = 100, 2000
	w := build(t, func(s *Spec) { s.Clients, s.Bad = clients, 0.1 })
	kinds, workflows, fresh := map[Kind]float64{}, map[int32]float64{}, map[Key]bool{}
	for client := range clients {
		for n := range each {
			r := w.Row(record.NewToken(client, n), 0)
			if r.Kind == Fresh && fresh[r.Key] || r.Kind == Repeat && !fresh[r.Key] {
				t.Fatalf("%+v has the wrong kind of key", r)
			}
			fresh[r.Key] = fresh[r.Key] || r.Kind == Fresh
			kinds[r.Kind]++
			workflows[r.Workflow]++
		}
	}
	for _, kind := range []Kind{Repeat, BadCheck, BadNull, BadText} {
		if share := kinds[kind] / (clients * each); math.Abs(share-0.025) > 0.002 {
			t.Errorf("kind %d has share %.4f, want 0.025", kind, share)
		}
	}
	if ratio := workflows[0] / workflows[99]; ratio < 30 || len(workflows) < 20_000 {
		t.Errorf("the first of %d workflows is %.0f times as busy as the hundredth", len(workflows), ratio)
	}
}

func TestEveryFormCarriesItsTokenAndAllocatesNothing(t *testing.T) {
	for name := range forms {
		w := build(t, func(s *Spec) { s.Form = name })
		token, buf, r := record.NewToken(3, 9), make([]byte, 0, 1<<16), new(Row)
		allocations := testing.AllocsPerRun(10, func() {
			*r = w.Row(token, 0)
			w.AppendSQL(buf, r, true)
			w.AppendParams(buf, r, wire.Text)
			buf = w.AppendParams(buf, r, wire.Binary)[:0]
		})
		tokens := slices.Compact(slices.Collect(Tokens(w.AppendParams(buf, r, wire.Binary))))
		if allocations > 0 || !slices.Equal(tokens, []record.Token{token}) {
			t.Errorf("%s: %v allocations, tokens %v", name, allocations, tokens)
		}
	}
}

func TestTemporalBindsItsValuesTwice(t *testing.T) {
	w := build(t, func(s *Spec) { s.Form = "temporal" })
	const want = "INSERT INTO carpoolbench.history_0 (shard_id, tree_id, branch_id, node_id, prev_txn_id, txn_id, data, data_encoding) " +
		"VALUES ($1, $2, $3, $4, $5, $6, $7, $8) ON CONFLICT (shard_id, tree_id, branch_id, node_id, txn_id) " +
		"DO UPDATE SET prev_txn_id = $9, data = $10, data_encoding = $11"
	if got := string(w.AppendSQL(nil, &Row{}, false)); got != want {
		t.Errorf("got  %s\nwant %s", got, want)
	}
}

func TestBadSpecsAreRefused(t *testing.T) {
	for name, vary := range map[string]func(*Spec){
		"another's schema": func(s *Spec) { s.Schema = "public" },
		"SQL in a name":    func(s *Spec) { s.Schema = "carpoolbench, public" },
		"unknown form":     func(s *Spec) { s.Form = "other" },
		"share over one":   func(s *Spec) { s.Bad = 1.5 },
		"share of NaN":     func(s *Spec) { s.Bad = math.NaN() },
		"no clients":       func(s *Spec) { s.Clients = 0 },
		"many owners":      func(s *Spec) { s.Roles = 2 },
		"too few rights":   func(s *Spec) { s.Form, s.Rights = "upsert", "insert" },
	} {
		spec := Defaults()
		vary(&spec)
		if _, err := New(spec); err == nil {
			t.Errorf("%s was accepted", name)
		}
	}
}
