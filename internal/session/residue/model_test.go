package residue

import (
	"flag"
	"maps"
	"os"
	"slices"
	"strconv"
	"testing"

	"pgregory.net/rapid"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

func TestMain(m *testing.M) {
	if flag.Set("rapid.seed", "1") != nil || flag.Set("rapid.checks", "3000") != nil {
		os.Exit(2)
	}
	m.Run()
}

// The model is of a server that has one of each thing that a process keeps: a domain with a restricted function, a check that
// reads a local time, a function with a variable of the type t, and that function's plan.
var (
	restricted = plain.Right{OID: 1, Function: true}
	mayCall    = map[string]bool{"strong": true, "weak": false}

	statements = map[string]*plain.Verdict{
		"read":      {},
		"domain":    {State: plain.State{Kinds: plain.KeepsTypes | plain.KeepsRight}, Rights: []plain.Right{restricted}},
		"timed":     {State: plain.State{Kinds: plain.KeepsTypes | plain.KeepsStyle}},
		"call":      {State: plain.State{Kinds: plain.KeepsTypes | plain.RunsCode, Declares: []string{"t"}}},
		"temporary": {State: plain.State{Kinds: plain.Temporary, Makes: []string{"t"}}},
		"strong":    {State: plain.State{Roles: []string{"strong"}, Locals: []string{"role"}}},
		"weak":      {State: plain.State{Roles: []string{"weak"}, Locals: []string{"role"}}},
		"Tokyo":     {State: plain.State{Locals: []string{"timezone"}}},
	}
	statementNames = slices.Sorted(maps.Keys(statements))
)

// process is what a server's process has compiled, each with the client for which it did.
type process struct {
	inlinedBy, timedBy, typedBy, plannedBy uint64
	zone                                   string // in which it has read the check
	temporary                              bool
	typeIsTemporary                        bool
}

type client struct {
	Client
	role, zone   string
	hadTemporary bool
}

type world struct {
	*rapid.T
	now     plain.Moment
	clients []*client
	process process
	backend Backend
}

func (w *world) replaceBackend() { w.process, w.backend = process{}, New(new(Code)) }

// transaction is the state of one.
type transaction struct {
	*client
	role, zone       string
	adjusted, styled bool
}

func (w *world) use(tx *transaction, name string) Use {
	v, role := statements[name], tx.role
	if len(v.Roles) > 0 {
		role = v.Roles[0]
	}
	w.now++
	return Use{
		Client: &tx.Client, Statement: v, May: v.Kinds, Adjusts: len(v.Locals) > 0, Adjusted: tx.adjusted, Roles: []string{role},
		Profile: Profile{Parsing: settings.Set{}.With("timezone", tx.client.zone)}, Now: w.now, Admitted: w.now,
	}
}

func (w *world) answer(q *Question) {
	if q == nil || rapid.IntRange(0, 9).Draw(w.T, "the question fails") == 9 {
		return
	}
	rows := [][]string{{"", ""}}
	for i, role := range q.roles {
		if !mayCall[role] {
			rows = append(rows, []string{strconv.Itoa(i), "0"})
		}
	}
	w.backend.Answer(q, rows)
}

// lease gets a backend that fits the first statement.
func (w *world) lease(tx *transaction, first string, begun bool) {
	r := Request{Use: w.use(tx, first), Begun: begun, HadTemporary: tx.hadTemporary}
	w.answer(w.backend.Question(&r.Use, true))
	if fit, _ := w.backend.Fit(&r); fit != Serve {
		w.replaceBackend()
		if fit, why := w.backend.Fit(&r); fit != Serve {
			w.Fatalf("a new backend does not fit: %s", why)
		}
	}
	if w.backend.DropPlans(&r.Use, func() bool { return false }) {
		w.process.plannedBy = 0
	}
}

// run runs a statement, and fails the test if it meets what its client's own connection could not have.
func (w *world) run(tx *transaction, name string) {
	p, id := &w.process, tx.ID
	anothers := func(by *uint64) bool {
		if *by == 0 {
			*by = id
		}
		return *by != id
	}
	switch name {
	case "domain":
		if !mayCall[tx.role] && p.inlinedBy != 0 && p.inlinedBy != id {
			w.Fatal("a role has passed a check whose function it may not run")
		} else if mayCall[tx.role] {
			anothers(&p.inlinedBy)
		}
	case "timed":
		if p.timedBy == 0 {
			p.zone = tx.zone
		}
		if anothers(&p.timedBy) && p.zone != tx.zone {
			w.Fatal("a check has another client's time zone")
		}
	case "call":
		if p.typedBy == 0 {
			p.typeIsTemporary = p.temporary
		}
		if anothers(&p.typedBy) && p.typeIsTemporary != p.temporary {
			w.Fatal("a variable has the type that another client has found")
		}
		if anothers(&p.plannedBy) {
			w.Fatal("a function has another client's plan")
		}
	case "temporary":
		p.temporary, tx.hadTemporary, w.backend.HadTemporary = true, true, true
	case "Tokyo":
		tx.zone, tx.adjusted = name, true
	case "strong", "weak":
		tx.role, tx.adjusted = name, true
	}
}

func (w *world) transact(c *client, names []string) {
	tx := &transaction{client: c, role: c.role, zone: c.zone}
	w.lease(tx, names[0], len(names) > 1)
	var kinds plain.Kinds
	for i, name := range names {
		u := w.use(tx, name)
		w.answer(w.backend.Question(&u, false))
		if why := w.backend.Objection(&u); why != None && (i == 0 || len(w.clients) == 1) {
			w.Fatalf("statement %d of %d clients is refused: %s", i, len(w.clients), why)
		} else if why != None {
			break
		}
		if u.Withdraws() {
			w.backend.Withdraw()
		}
		w.backend.NoteCode(&u, tx.styled)
		if u.NoteCalls(); u.May.Has(plain.RunsCode) {
			w.backend.NotePlans(&u, true)
		}
		w.run(tx, name)
		kinds, tx.styled = kinds|u.May, tx.styled || u.May.Has(plain.KeepsStyle)
	}
	if w.backend.Spoiled() != None {
		w.replaceBackend()
	} else if w.backend.Cleaning(Ended{Kinds: kinds, Checked: true}) == ScrubAll {
		w.backend.ScrubbedAll()
		w.process.plannedBy = 0
	}
	w.process.temporary = false // it was ON COMMIT DROP
}

func TestNoClientMeetsWhatAnotherHasLeft(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		w := &world{T: t, now: 1}
		w.replaceBackend()
		for i := range rapid.IntRange(1, 3).Draw(t, "clients") {
			w.clients = append(w.clients, &client{
				Client: Client{ID: uint64(100 + i), LoggedIn: 1},
				role:   rapid.SampledFrom([]string{"strong", "weak"}).Draw(t, "role"), zone: rapid.SampledFrom([]string{"UTC", "Lima"}).Draw(t, "zone"),
			})
		}
		for range rapid.IntRange(1, 12).Draw(t, "transactions") {
			w.now += rapid.SampledFrom([]plain.Moment{0, 0, codeLife, planLife}).Draw(t, "pause")
			w.transact(w.clients[rapid.IntRange(0, len(w.clients)-1).Draw(t, "client")], rapid.SliceOfN(rapid.SampledFrom(statementNames), 1, 4).Draw(t, "statements"))
		}
	})
}

// Clients that are alike lose no backend, whether their role has a right or not.
func TestLikeClientsShareCode(t *testing.T) {
	for role := range mayCall {
		b, now := New(new(Code)), plain.Moment(1)
		for id := range uint64(4) {
			for _, name := range []string{"domain", "timed", "call"} {
				now++
				r := Request{Begun: true, Use: Use{Client: &Client{ID: 100 + id, LoggedIn: now}, Statement: statements[name], Roles: []string{role}, Now: now, Admitted: now}}
				if q := b.Question(&r.Use, true); q != nil && mayCall[role] {
					b.Answer(q, [][]string{{"", ""}})
				} else if q != nil {
					b.Answer(q, [][]string{{"0", "0"}})
				}
				if fit, why := b.Fit(&r); fit != Serve {
					t.Fatalf("%s, %s: %s", role, name, why)
				}
				b.NoteCode(&r.Use, false)
			}
		}
	}
}
