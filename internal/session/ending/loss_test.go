package ending

import (
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/session/sqlerr"
)

var terminated = sqlerr.Killed()

func code(e *wire.Error) string {
	if e == nil {
		return ""
	}
	return e.Code
}

func TestLosses(t *testing.T) {
	const waits = AwaitsResult
	broken, byServer := Cause{}, Cause{Err: terminated}
	for name, c := range map[string]struct {
		loss    loss
		outcome Outcome
		code    string
	}{
		"an empty block in a pause":           {loss{Cause: byServer, State: State{Suspended: true, InBlock: true}}, GoOn, ""},
		"an empty block outside a pause":      {loss{Cause: byServer, State: State{InBlock: true}}, Fatal, "57P01"},
		"a pinned client's empty block":       {loss{Cause: byServer, State: State{Suspended: true, InBlock: true, Pinned: true}}, Fatal, "57P01"},
		"a statement that was not sent":       {loss{Cause: broken, State: State{Awaits: waits}}, Fail, "08001"},
		"the same in a block":                 {loss{Cause: broken, State: State{Awaits: waits, InBlock: true}}, FailAndEnd, "08006"},
		"a statement that may have committed": {loss{Cause: broken, Fate: Uncertain, State: State{Awaits: waits}}, FailAndEnd, "08007"},
		"the same by a kill":                  {loss{Cause: Cause{Kind: Killed}, Fate: Uncertain, State: State{Awaits: waits}}, FailAndEnd, "08007"},
		"a read that was terminated":          {loss{Cause: byServer, Fate: Uncertain, State: State{Awaits: waits, OnlyReads: true}}, FailAndEnd, "57P01"},
		"a commit at psycopg's Sync":          {loss{Fate: Uncertain, State: State{Awaits: AwaitsReady}, Driver: Driver{MiscountsAtSync: true}}, Reset, ""},
		"behind an insert's error":            {loss{Fate: RolledBack, State: State{Failed: true, LoneInsert: true}}, Fail, ""},
		"behind another error":                {loss{Fate: RolledBack, State: State{Failed: true}}, FailAndDoom, "08006"},
		"exit_on_error":                       {loss{Fate: RolledBack, State: State{Failed: true, Exited: true, LoneInsert: true}}, Exit, ""},
		"a timeout under exit_on_error":       {loss{Cause{Err: sqlerr.TimedOut()}, RolledBack, State{Awaits: waits}, Driver{ExitsOnError: true}}, Fatal, "57014"},
		"an idle client at a failover":        {loss{Cause: Cause{Kind: Failover}}, Fatal, "57P01"},
		"a transaction at a failover":         {loss{Cause{Kind: Failover}, RolledBack, State{Awaits: waits, InBlock: true}, Driver{}}, FailAndEnd, "08006"},
	} {
		if v := Decide(c.loss.Cause, c.loss.Fate, c.loss.State, c.loss.Driver); v.Outcome != c.outcome || code(v.Err) != c.code {
			t.Errorf("%s: %+v, not outcome %d with %q", name, v, c.outcome, c.code)
		}
	}
}

// allLosses yields every combination that a session can be in.
func allLosses(yield func(loss) bool) {
	causes := []Cause{{}, {Err: terminated}, {Err: wire.Fatalf(sqlerr.CodeTransactionTimeout, "")}, {BeginRefused, sqlerr.Cancelled()}, {Kind: Killed}, {Kind: Failover}}
	for n := range len(causes) * 3 * 3 << 12 {
		pick := func(choices int) (i int) {
			i, n = n%choices, n/choices
			return i
		}
		l := loss{Cause: causes[pick(len(causes))], Fate: Fate(pick(3)), State: State{Awaits: Awaits(pick(3))}}
		for _, flag := range []*bool{
			&l.Pinned, &l.Listens, &l.InBlock, &l.Suspended, &l.Failed, &l.Exited, &l.LoneInsert, &l.HalfPrepared, &l.OnlyReads,
			&l.EndsLogin, &l.MiscountsAtSync, &l.ExitsOnError,
		} {
			*flag = pick(2) == 1
		}
		impossible := l.Exited && (!l.Failed || l.Fate == Unsent) || l.Kind == BeginRefused && (l.Fate == Uncertain || l.Failed) || l.Suspended && l.Fate != Unsent
		if !impossible && !yield(l) {
			return
		}
	}
}

func TestEveryLossKeepsThePromises(t *testing.T) {
	used := map[string]bool{}
	for l := range allLosses {
		v := Decide(l.Cause, l.Fate, l.State, l.Driver)
		used[v.Rule] = true
		goesOn, inDoubt := v.Outcome == GoOn || v.Outcome == Fail, l.Fate == Uncertain && l.Awaits != AwaitsNothing
		var broken string
		switch {
		case l.Fate == Uncertain && v.Outcome.Stays():
			broken = "a statement could commit behind the client's next"
		case inDoubt && !l.OnlyReads && !l.EndsLogin && v.Outcome != Reset && code(v.Err) != "08007":
			broken = "a write that may have committed seems to have failed"
		case inDoubt && v.Outcome == Fatal:
			broken = "a driver would send it again"
		case l.Fate != Uncertain && code(v.Err) == "08007":
			broken = "a certain outcome is called unknown"
		case l.Pinned && v.Outcome.Stays():
			broken = "the client stays without its state"
		case l.InBlock && goesOn && !l.Suspended && l.Kind != BeginRefused:
			broken = "the client goes on without its transaction"
		case l.Exited && v.Outcome.Stays():
			broken = "the client outlives an error under exit_on_error"
		case l.Fate == RolledBack && l.Failed && v.Outcome != FailAndDoom && v.Err != nil:
			broken = "the request gets two errors"
		case v.Outcome == Fatal && v.Err == nil, v.Outcome == FailAndEnd && v.Err != nil && v.Err.Fatal():
			broken = "the error does not suit the outcome"
		}
		if broken != "" {
			t.Fatalf("%s: %+v gives %+v", broken, l, v)
		}
	}
	for _, rule := range rules {
		if !used[rule.name] {
			t.Errorf("the rule %q never decides", rule.name)
		}
	}
}
