// Package workload defines the benchmark's tables, statements and rows.
//
// A row is a pure function of the seed, its token and the time it was due. The
// load therefore records no row, and the audit can still compare every stored
// byte with what was sent.
//
// Call New, then Create, then hand the workload to the load and to the audit.
package workload

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/alecthomas/kong"
)

// Spec describes a workload. Shares are fractions of all attempts.
type Spec struct {
	Form    string `default:"returning" help:"Table and statement, such as returning, upsert or counter; drawn, history and application take a whole workload from --seed."`
	Uniform bool   `default:"${uniform=false}" help:"Make all clients alike: one driver, RETURNING list and time zone, an even pace, keys that never end, and no duplicates but their own."`
	OneZone bool   `help:"Give all clients one time zone, so that they log in with the same parameters, as one application's do."`
	Clients int    `default:"4000" help:"Connections that send statements, on all machines together."`

	Bad          float64 `default:"${bad=0.01}" help:"Share of rows that are invalid or have a key that is taken, mixed from the kinds that the form allows."`
	Repeats      float64 `default:"0.1" help:"With ON CONFLICT, the share of rows that repeat their client's previous key."`
	Contested    float64 `default:"0" help:"Share of rows whose key other clients use in the same 10 ms."`
	Held         float64 `default:"0" help:"Share of rows whose key another transaction holds for up to 2 s."`
	Transactions float64 `default:"${transactions=0}" help:"Share of statements sent between BEGIN and COMMIT."`
	Selects      float64 `default:"${selects=0}" help:"Share of statements that are selects by primary key."`
	ReadBack     float64 `default:"0.001" help:"Share of acknowledged rows that their client selects at once."`

	BadRows   `embed:""`
	Sizes     `embed:""`
	Workflows int `default:"100000" help:"Live workflows; their use follows Zipf's law."`

	Spread  `embed:""`
	Prefill int `default:"0" help:"Small rows put in the tables beforehand; at least one for each workflow, unless --uniform."`

	Queue int `default:"300000" help:"Rows that the form dequeue has to delete. A client stops when it has had its share."`

	Schema string `default:"carpoolbench" help:"Schema for the tables, which is dropped first. It must begin with carpoolbench."`
	Seed   uint64 `default:"1" help:"Seed of all rows, and of a drawn workload."`
}

// Sizes says how large the rows are.
type Sizes struct {
	Payload      int     `default:"200" help:"Mean bytes of a payload."`
	Large        float64 `default:"0.005" help:"Share of rows with a large payload."`
	LargePayload int     `default:"4096" help:"Mean bytes of a large payload."`
}

// Spread says over how many tables and roles the rows are spread. A command may set the variable "tables" for another default.
type Spread struct {
	Tables int    `default:"${tables=1}" help:"Tables; their use follows Zipf's law."`
	Roles  int    `default:"1" help:"Roles that clients log in as; their use follows Zipf's law."`
	Rights string `default:"owner" enum:"owner,writer,insert,insert-sequence" help:"Clients own the tables, may read and write them, may only insert, or may insert and use the sequence: ${enum}."`
}

// Defaults returns the uniform reference workload, with no bad rows.
func Defaults() Spec {
	var s Spec
	if err := kong.ApplyDefaults(&s, kong.Vars{"uniform": "true", "bad": "0"}); err != nil {
		panic(err) // the tags above are wrong
	}
	return s
}

// schemaPattern keeps Create from dropping anybody's data, and needs no quoting.
var schemaPattern = regexp.MustCompile(`^carpoolbench[a-z0-9_]{0,40}$`)

const maxPayload = 64 << 20

func (s *Spec) check(f *form) error {
	shares := []float64{s.Bad, s.Repeats, s.Contested, s.Held, s.Transactions, s.Selects, s.ReadBack, s.Large}
	switch {
	case !schemaPattern.MatchString(s.Schema):
		return fmt.Errorf("schema %q must match %s", s.Schema, schemaPattern)
	case !(slices.Min(shares) >= 0 && slices.Max(shares) <= 1):
		return errors.New("a share must lie between 0 and 1")
	case s.Bad+s.Contested+s.Held > 1:
		return errors.New("the shares of bad, contested and held rows add up to more than 1")
	case min(s.Clients, s.Workflows, s.Tables, s.Roles, s.Payload, s.LargePayload) < 1 || s.Prefill < 0:
		return errors.New("counts and sizes must be positive")
	case max(s.Payload, s.LargePayload) > maxPayload || s.Workflows > math.MaxInt32/2:
		return fmt.Errorf("a payload may have %d bytes at most, and there may be %d workflows", maxPayload, math.MaxInt32/2)
	case s.Roles > 1 && s.Rights == "owner":
		return errors.New("several roles cannot all own the tables: choose other rights")
	case s.insertOnly() && (f.conflict > Reject || s.Selects > 0):
		return errors.New("selects and ON CONFLICT need more than the right to insert")
	case s.Held > 0 && (f.conflict == NoKey || f.conflict == Count):
		return fmt.Errorf("form %s has no key of a single row to hold", s.Form)
	case s.Prefill > math.MaxInt32/2:
		return fmt.Errorf("there may be %d prefilled rows at most", math.MaxInt32/2)
	}
	return nil
}

func (s *Spec) insertOnly() bool { return s.Rights == "insert" || s.Rights == "insert-sequence" }

// Workload makes the statements and rows of a Spec. It is safe for concurrent use.
type Workload struct {
	Spec
	Base    int32    // rows with a Seq from 1 to this are from before the run
	Drivers []string // the protocol modes that clients have in turn

	tables []table
	lookup statement
	filler []byte // payloads are cut from this
	habits
}

// Clients have the drivers, time zones and RETURNING lists in cycles whose lengths are primes,
// so that every combination comes to every node.
const (
	driverCycle    = 7
	returningCycle = 11
)

// New checks a Spec. A drawn workload replaces its tables, shares and sizes.
func New(s Spec) (*Workload, error) {
	w := &Workload{Spec: s, Drivers: []string{"prepared", "text", "unnamed", "prepared", "text", "simple", "limit"}}
	var chosen []*form
	switch f, ok := forms[s.Form]; {
	case ok:
		chosen = []*form{f}
	case s.Form == Drawn:
		chosen = w.drawForms()
	case s.Form == History:
		chosen = w.drawHistory()
	case s.Form == Application:
		chosen = w.drawApplication()
	default:
		return nil, fmt.Errorf("form %q is not %s, %s, %s or one of %v", s.Form, Drawn, History, Application, Forms())
	}
	for i, f := range chosen {
		if err := w.check(f); err != nil {
			return nil, err
		}
		chosen[i] = f.suit(&w.Spec)
		if err := w.narrow(chosen[i]); err != nil {
			return nil, err
		}
	}
	if w.insertOnly() {
		w.ReadBack = 0
	}
	if drivers := chosen[0].drivers; drivers != nil {
		w.Drivers = drivers
	}
	if w.Uniform {
		w.Drivers = w.Drivers[:1]
	} else {
		w.Prefill = max(w.Prefill, w.Workflows) // for the rows that repeat an old key
	}
	w.Base, w.filler = int32(w.oldRows()), newFiller(fillerSpread+longestTail+2*max(w.Payload, w.LargePayload))
	for i := range w.Tables {
		w.tables = append(w.tables, newTable(chosen[i%len(chosen)], w.Table(i)))
	}
	w.lookup = newStatement("SELECT rank FROM "+w.Schema+".workflows WHERE id = $workflow_id", []column{lastingColumn})
	w.lookup.fields = []field{{value: true}}
	return w, nil
}

// Forms returns the names of the fixed forms.
func Forms() []string { return slices.Sorted(maps.Keys(forms)) }

// Driver returns the protocol mode of a client.
func (w *Workload) Driver(client int) string { return w.Drivers[client%driverCycle%len(w.Drivers)] }

// Settings returns what a client sets as it logs in.
func (w *Workload) Settings(client int) map[string]string {
	settings := w.startup(client)
	for name, value := range w.tables[0].settings {
		settings[name] = strings.ReplaceAll(expand(value, w.Table(0)), "{client}", strconv.Itoa(client))
	}
	if !w.Uniform {
		settings["TimeZone"] = w.zone(client).name
	}
	return settings
}

// fillerSpread is the number of places at which a payload's text may begin.
const fillerSpread = 1 << 16

// newFiller returns text that does not compress and needs no escaping.
func newFiller(n int) []byte {
	const letters = "abcdefghijklmnopqrstuvwxyzABCDEFGHIJKLMNOPQRSTUVWXYZ0123456789"
	random := rand.New(rand.NewPCG(1, 1))
	text := make([]byte, n)
	for i := range text {
		text[i] = letters[random.IntN(len(letters))]
	}
	return text
}

// Table returns the qualified name of a table.
func (w *Workload) Table(i int) string { return fmt.Sprintf("%s.history_%d", w.Schema, i) }

// Role returns the role that a client logs in as, or "" for the tables' owner.
func (w *Workload) Role(client int) string {
	if w.Rights == "owner" {
		return ""
	}
	if client < w.Roles { // so that even the rarest role is used
		return w.role(client)
	}
	return w.role(int(zipf(mix(uint64(client)), w.Roles)))
}

func (w *Workload) role(i int) string { return fmt.Sprintf("%s_%d", w.Schema, i) }

// MaxAttempts returns how many attempts a client can make before keys would repeat, or run out.
func (w *Workload) MaxAttempts() int {
	if w.Form == dequeueForm {
		return max(1, w.Queue/w.Clients)
	}
	return int(math.MaxInt32-w.Base)/w.Clients - 1
}

// Conflict returns what a table's statement does with a key that is taken.
func (w *Workload) Conflict(table int32) Conflict { return w.tables[table].conflict }

// Version returns the first major version of PostgreSQL that has all that the workload needs, or 0 for any.
func (w *Workload) Version() int { return w.tables[0].version }

// Serial reports whether a table's rows get their IDs from a sequence.
func (w *Workload) Serial(table int32) bool { return w.tables[table].serial }
