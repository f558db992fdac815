package sequences

import (
	"slices"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/testkit/fakeline"
)

type holder struct{}

func (holder) Lease() carry.Lease { return carry.Lease{DefaultRole: carry.NoRole} }

const sequence = 20_000

// newCarrier returns one whose client has drawn 4711 on another backend.
func newCarrier() (*Carrier, *fakeline.Server) {
	set := new(reach.Set)
	server := fakeline.New(&set.State)
	c := &Carrier{Line: &server.Line, Reach: set, Work: new(Work), Values: new(Values), Holder: holder{}}
	c.Values.Drew([]merge.SequenceValue{{OID: sequence, Value: 4711, Readable: true}})
	return c, server
}

func query(sql string) Text {
	st := &prepared.Statement{SQL: []byte(sql), IsQuery: true}
	st.Classify(sqltext.Dialect{})
	return Text{st, new(plain.Verdict)}
}

// sent returns the text that the backend gets for SELECT lastval().
func sent(t *testing.T, c *Carrier) string {
	text := query("SELECT lastval()")
	if err := c.Give(text, true, nil); err != nil {
		t.Fatal(err)
	}
	e := carry.Edit(text.SQL, true)
	calls := c.Edit(text, e)
	calls.Until(len(text.SQL), nil)
	sql, _ := e.Finish()
	return string(sql)
}

func TestLoneCallIsRewrittenWithNoQuery(t *testing.T) {
	c, server := newCarrier()
	if sql := sent(t, c); !strings.Contains(sql, "4711") || len(server.Texts) > 0 {
		t.Errorf("the backend got %q, and then %s", server.Texts, sql)
	}
}

func TestUnreadableCodeEndsTheValues(t *testing.T) {
	unreadable := &plain.Verdict{State: plain.State{Kinds: plain.Unseen}, Level: plain.Owner}
	for _, test := range []struct {
		sql           string
		v             *plain.Verdict
		itself, later bool // whether those have the value
	}{
		{"SELECT f()", new(plain.Verdict), true, true},
		{"SELECT f()", unreadable, false, false},
		{"INSERT INTO t VALUES (lastval())", unreadable, true, false},
		{"INSERT INTO t VALUES (1); SELECT lastval()", unreadable, false, false},
		{"SELECT f()", reach.ClosedCatalog, false, false},
		{"SELECT lastval()", reach.ClosedAsk, true, true},
	} {
		c, _ := newCarrier()
		c.Note(query(test.sql).Summary, test.v)
		itself := c.Values.Any()
		c.Reach.Include(test.v)
		if c.Note(query("SELECT lastval()").Summary, new(plain.Verdict)); itself != test.itself || c.Values.Any() != test.later {
			t.Errorf("%s (%v) has the value: %t; the next statement: %t", test.sql, test.v.Cause, itself, c.Values.Any())
		}
	}
}

func drawing() (*Carrier, *fakeline.Server) {
	c, server := newCarrier()
	c.Reach.Include(&plain.Verdict{State: plain.State{Kinds: plain.Draws, Sequences: []uint32{sequence}}})
	return c, server
}

func TestTakeReadsTheNewValue(t *testing.T) {
	c, server := drawing()
	server.Rows["currval"] = [][]string{{"0 4712"}, {"20000 4712"}}
	if err := c.Take(Probe{HasCounts: func() bool { return false }}); err != nil {
		t.Fatal(err)
	}
	c.Reach.Clear()
	if sql := sent(t, c); !strings.Contains(sql, "4712") || strings.Contains(sql, "4711") {
		t.Errorf("the backend got %s", sql)
	}
}

func TestNoOldValueOutlivesOneThatCannotBeRead(t *testing.T) {
	refused, server := drawing()
	server.Errors["currval"] = "42501"
	if err := refused.Take(Probe{HasCounts: func() bool { return false }}); err != nil || refused.Values.Any() {
		t.Errorf("after a refusal: %v, and a value: %t", err, refused.Values.Any())
	}
	lost, _ := drawing()
	if lost.Lose(); lost.Values.Any() {
		t.Error("a value outlives a lost backend")
	}
}

func TestLockedSequenceTakesAPin(t *testing.T) {
	for spare, want := range map[bool][]bool{true: {false}, false: {false, true}} {
		c, server := drawing()
		server.Errors["currval"] = wire.CodeLockTimeout
		var asked []bool
		err := c.Take(Probe{HasCounts: func() bool { return false }, Pin: func(due bool) bool {
			asked = append(asked, due)
			return spare || due
		}})
		if err == nil || !c.Locked() || !slices.Equal(asked, want) {
			t.Errorf("with a spare pin (%t): %v, and it asked for %v", spare, err, asked)
		}
		if clear(server.Errors); c.StillLocked() {
			t.Error("it is locked after the lock has gone")
		}
	}
}
