package login

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
	"github.com/pgcarpool/pgcarpool/internal/upstream/gate"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool/ledger"
)

func TestRecheckIsDueOnceAPurgeMustBeOver(t *testing.T) {
	start := time.Unix(1e9, 0)
	l := ledger.New(new(gate.Gate), nil, rand.New(rand.NewPCG(1, 0)))
	step := func(e ledger.Event) { l.Step(e, start) }
	step(ledger.Resize{Backends: 8, Nodes: 1})
	all := NewAccounts(l, Effects{Step: step}, slog.New(slog.DiscardHandler))
	all.SetJudge(func(context.Context, backend.Login) (func(backend.Secret) bool, error) { return nil, context.Canceled })
	a := all.Open(backend.Login{Database: "shop", User: "web"}, backend.General)
	step(ledger.Ask{Request: &ledger.Request{Group: a.Group(), Class: ledger.Session, Kind: backend.General}})
	step(ledger.Turn{}) // which begins a dial
	a.Join(backend.Login{}, nil, nil, start)
	a.doubt(start)
	a.lost, a.rechecked = start, start.Add(longestPurge-2*time.Second)
	for since, want := range map[time.Duration]bool{longestPurge - time.Second: false, longestPurge: true} {
		if got := a.RecheckDue(start.Add(since)); got != want {
			t.Errorf("%s after a termination a recheck is due: %t", since, got)
		}
	}
}
