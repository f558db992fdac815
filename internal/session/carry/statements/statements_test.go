package statements

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge"
	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/plain"
	"github.com/pgcarpool/pgcarpool/internal/session/carry"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/environ"
	"github.com/pgcarpool/pgcarpool/internal/session/carry/sequences"
	"github.com/pgcarpool/pgcarpool/internal/session/flight"
	"github.com/pgcarpool/pgcarpool/internal/session/options"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
	"github.com/pgcarpool/pgcarpool/internal/session/reach"
	"github.com/pgcarpool/pgcarpool/internal/session/relay"
	"github.com/pgcarpool/pgcarpool/internal/session/residue"
	"github.com/pgcarpool/pgcarpool/internal/session/share"
	"github.com/pgcarpool/pgcarpool/internal/testkit/fakeline"
)

// rig is a client, and the backend that it has.
type rig struct {
	*fakeline.Server
	t       *testing.T
	client  Client
	carrier *Carrier
	serials atomic.Uint64
}

func (r *rig) Lease() carry.Lease         { return carry.Lease{} }
func (r *rig) Path() []string             { return nil }
func (r *rig) Closed() bool               { return false }
func (r *rig) Aside() (catalog.Ask, bool) { return nil, false }

func (r *rig) Verdict(st *prepared.Statement) *plain.Verdict {
	v := new(plain.Verdict)
	if r.client.Summary(st).Writes {
		v.Kinds |= plain.Writes
	}
	if strings.Contains(string(st.SQL), "pg_prepared_statements") {
		v.Kinds |= plain.ReadsStatements
	}
	return v
}

func newRig(t *testing.T) *rig {
	r := &rig{t: t}
	r.client = Client{Env: &environ.Env{ASCIISafe: true}, Catalog: r, Config: &options.Config{MaxStatements: 3, MaxMessageMB: 1, BackendStatements: 8}}
	r.move()
	return r
}

// move gives the client a new backend.
func (r *rig) move() {
	if r.carrier != nil {
		r.carrier.Detach()
		r.client.Trim()
	}
	set := new(reach.Set)
	r.Server = fakeline.New(&set.State)
	backend := new(residue.New(new(residue.Code)))
	r.carrier = &Carrier{
		Line: &r.Line, Reach: set, Flight: new(flight.Request), Residue: &backend.Statements, Work: new(Work), Request: new(Request),
		Sequences: &sequences.Carrier{Values: new(sequences.Values)}, Withdraw: func() {}, Sharer: &share.Sharer{Residue: backend, Serials: &r.serials},
	}
	r.carrier.Attach(&r.client, r)
	r.Undoes = r.carrier.Undo
}

// end ends the request, and returns the SQLSTATE of the client's error.
func (r *rig) end(err error) string {
	r.t.Helper()
	if err = relay.IgnoreSkip(err); err != nil {
		r.t.Fatal(err)
	}
	e := r.Sync()
	if *r.carrier.Request = (Request{}); e != nil {
		return e.Code
	}
	return ""
}

func (r *rig) prepare(name, sql string, fields ...wire.Field) *prepared.Statement {
	st := r.client.New(&wire.Parse{SQL: []byte(sql)})
	r.client.Summary(st)
	err := r.carrier.BeforeParse(st)
	r.carrier.PassParse(wire.AppendParse(nil, name, sql, nil)[wire.HeaderLen:], []byte(name), st, prepared.Ready)
	r.end(err)
	st.Desc = &merge.Description{Fields: fields}
	return st
}

func (r *rig) queueBind(name string) error {
	b := wire.Bind{Statement: []byte(name)}
	return r.carrier.PassBind(b.Append(nil)[wire.HeaderLen:], &b, b.Statement, r.client.Get(b.Statement))
}

func (r *rig) expect(what, got, want string) {
	r.t.Helper()
	if got != want {
		r.t.Errorf("%s ended in %q, not %q", what, got, want)
	}
}

// makeTemporaries stands for a statement after which the client has objects of these names. Each hides a permanent one.
func (r *rig) makeTemporaries(names ...string) {
	r.carrier.NoteTemporaries(r.client.Summary(&prepared.Statement{}), &plain.Verdict{Level: plain.Owner})
	r.carrier.NoteRun()
	rows := [][]string{{"", "f"}}
	for _, name := range names {
		rows = append(rows, []string{name, "t"})
	}
	r.Rows["pg_my_temp_schema"], r.client.HadTemporary = rows, true
}

func TestStatementIsParsedOnceOnEachBackend(t *testing.T) {
	r := newRig(t)
	r.prepare("s", "DELETE FROM t")
	for range 2 {
		for range 3 {
			r.expect("a Bind", r.end(r.queueBind("s")), "")
		}
		if len(r.Texts) != 1 {
			t.Errorf("the backend was given %q", r.Texts)
		}
		r.move()
	}
}

func TestFailedParseLeavesNoStatement(t *testing.T) {
	r := newRig(t)
	r.Errors["absent"] = "42P01"
	if r.prepare("s", "TABLE absent"); len(r.client.Named) > 0 || r.client.Size() > 0 {
		t.Errorf("the client has %d statements of %d bytes", len(r.client.Named), r.client.Size())
	}
}

func TestChangedResultFailsEachUse(t *testing.T) {
	r := newRig(t)
	r.prepare("s", "SELECT n FROM t", wire.Field{Name: "n", Type: 23, Table: 1})
	r.move()
	r.Fields = []wire.Field{{Name: "n", Type: 20, Table: 1}}
	r.expect("the first use", r.end(r.queueBind("s")), "0A000")
	r.expect("the second", r.end(r.queueBind("s")), "0A000")
	r.Fields[0].Type = 23
	r.expect("a use after the old type is back", r.end(r.queueBind("s")), "")
}

func TestNewerTemporaryObjectFailsAStatement(t *testing.T) {
	for _, c := range []struct {
		title, sql    string
		before, after []string // nil for no schema
		want          string
	}{
		{"it is the client's first", "DELETE FROM t", nil, []string{"t"}, ""},
		{"the client has had another", "DELETE FROM t", []string{}, []string{"t"}, "0A000"},
		{"the name is quoted", `DELETE FROM "T"`, []string{}, []string{"T"}, "0A000"},
		{"the name is qualified", "DELETE FROM public.t", []string{}, []string{"t"}, ""},
		{"it has another name", "DELETE FROM t", []string{}, []string{"u"}, ""},
		{"it is made again", "DELETE FROM t", []string{"t"}, []string{"t"}, ""},
	} {
		r := newRig(t)
		if c.before != nil {
			r.makeTemporaries(c.before...)
		}
		r.prepare("s", c.sql)
		r.move()
		r.makeTemporaries(c.after...)
		for range 2 {
			r.expect(c.title, r.end(r.queueBind("s")), c.want)
		}
		if n := r.Count("pg_my_temp_schema"); n != 1 {
			t.Errorf("%s: the server was asked %d times", c.title, n)
		}
	}
}

func TestClockWordWithoutAPin(t *testing.T) {
	for _, c := range []struct {
		sql     string
		isTime  bool
		sameDay bool
		want    string
	}{
		{"DELETE FROM t WHERE day = 'today'", true, true, ""},
		{"DELETE FROM t WHERE day = 'today'", true, false, "0A000"},
		{"DELETE FROM t WHERE word = 'today'", false, false, ""},
		{"INSERT INTO t VALUES ('now')", true, true, "0A000"},
		{"SELECT FROM t WHERE at > 'now'", true, true, "0A000"},
	} {
		r := newRig(t)
		st := r.prepare("s", c.sql)
		if c.isTime {
			r.Errors["xyz"] = codeBadTime
		}
		if frozen, err := r.carrier.Take(func() bool { return false }); frozen || err != nil {
			t.Fatal(c.sql, frozen, err)
		}
		r.move()
		r.expect("the first use of "+c.sql, r.end(r.queueBind("s")), "")
		if r.move(); c.sameDay {
			r.Rows["date_eq"] = [][]string{{}}
		}
		r.expect(c.sql, r.end(r.queueBind("s")), c.want)
		if r.client.MayMerge(st) == c.isTime {
			t.Errorf("%s: MayMerge is %t", c.sql, c.isTime)
		}
	}
}

func TestClockWordTakesASparePin(t *testing.T) {
	r := newRig(t)
	r.Errors["xyz"] = codeBadTime
	r.prepare("s", "INSERT INTO t VALUES ('now')")
	if frozen, err := r.carrier.Take(func() bool { return true }); !frozen || err != nil {
		t.Fatal(frozen, err)
	}
	r.client.Trim()
	r.expect("a later use", r.end(r.queueBind("s")), "")
}

func TestParseBehindASuspendedWriteIsRefused(t *testing.T) {
	for _, c := range []struct {
		title        string
		moves, stops bool
		want         string
	}{{"a move", true, true, "0A000"}, {"no move", false, true, ""}, {"a limit that is not reached", true, false, ""}} {
		r := newRig(t)
		id := wire.Field{Name: "id", Table: 1}
		add := r.prepare("add", "INSERT INTO t VALUES (1) RETURNING id", id)
		if r.prepare("drop", "DELETE FROM t"); c.moves {
			r.move()
		}
		r.Fields = []wire.Field{id}
		if err := r.queueBind("add"); err != nil {
			t.Fatal(err)
		}
		r.Line.Sent = true
		r.carrier.PassExecute(wire.AppendExecute(nil, "", 1)[wire.HeaderLen:], relay.Op{Kind: wire.MsgExecute}, add, true)
		if c.stops {
			r.carrier.Request.NoteReply(wire.MsgPortalSuspended)
		}
		r.expect(c.title, r.end(r.queueBind("drop")), c.want)
	}
}

func TestListingOfAStatementThatNoLongerParses(t *testing.T) {
	for sql, want := range map[string]string{"SELECT name FROM pg_prepared_statements": "", "TABLE pg_prepared_statements": "0A000"} {
		r := newRig(t)
		gone := r.prepare("s", "TABLE gone")
		r.move()
		r.Errors["gone"] = "42P01"
		text := &prepared.Statement{SQL: []byte(sql), IsQuery: true}
		r.expect(sql, r.end(r.carrier.GiveFor(Text{Text: sequences.Text{Statement: text, Verdict: r.Verdict(text)}}, nil)), want)
		if listed := r.client.Copy(gone) != prepared.Absent; listed != (want == "") {
			t.Errorf("%s: the backend has the name: %t", sql, listed)
		}
	}
}
