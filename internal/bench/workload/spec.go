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

	"github.com/alecthomas/kong"
)

// Spec describes a workload. Shares are fractions of all attempts.
type Spec struct {
	Form    string `default:"returning" enum:"returning,plain,nokey,nothing,upsert,counter,temporal,partitioned,wide" help:"Table and statement: ${enum}."`
	Clients int    `default:"4000" help:"Connections that send statements, on all machines together."`

	Bad          float64 `default:"0" help:"Share of rows that must fail, mixed evenly from the kinds that the form allows."`
	Repeats      float64 `default:"0.1" help:"With ON CONFLICT, the share of rows that repeat their client's previous key."`
	Contested    float64 `default:"0" help:"Share of rows whose key other clients use in the same 10 ms."`
	Held         float64 `default:"0" help:"Share of rows whose key another transaction holds for up to 2 s."`
	Transactions float64 `default:"0" help:"Share of statements sent between BEGIN and COMMIT."`
	Selects      float64 `default:"0" help:"Share of statements that are selects by primary key."`
	ReadBack     float64 `default:"0.001" help:"Share of acknowledged rows that their client selects at once."`

	Sizes     `embed:""`
	Workflows int `default:"100000" help:"Distinct workflow IDs; their use follows Zipf's law."`

	Spread  `embed:""`
	Prefill int `default:"0" help:"Small rows put in the table beforehand."`

	Schema string `default:"carpoolbench" help:"Schema for the tables, which is dropped first. It must begin with carpoolbench."`
	Seed   uint64 `default:"1" help:"Seed of all rows."`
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

// Defaults returns the reference workload, with no bad rows.
func Defaults() Spec {
	var s Spec
	if err := kong.ApplyDefaults(&s); err != nil {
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
	case s.Prefill > 0 && (s.Tables > 1 || !slices.Contains([]string{"returning", "plain", "nothing", "upsert"}, s.Form)):
		return errors.New("only one reference table can be prefilled")
	}
	return nil
}

func (s *Spec) insertOnly() bool { return s.Rights == "insert" || s.Rights == "insert-sequence" }

// Workload makes the statements and rows of a Spec. It is safe for concurrent use.
type Workload struct {
	Spec
	Floor int64 // rows with an ID up to this are from before the run

	form   *form
	filler []byte // payloads are cut from this
	tables []tableSQL
}

// New checks a Spec.
func New(s Spec) (*Workload, error) {
	f, ok := forms[s.Form]
	if !ok {
		return nil, fmt.Errorf("form %q is not one of %v", s.Form, slices.Sorted(maps.Keys(forms)))
	}
	if err := s.check(f); err != nil {
		return nil, err
	}
	if s.insertOnly() {
		s.ReadBack = 0
	}
	if f.conflict != Skip && f.conflict != Overwrite {
		s.Repeats = 0
	}
	w := &Workload{Spec: s, form: f, filler: newFiller(fillerSpread + 2*max(s.Payload, s.LargePayload))}
	for i := range s.Tables {
		w.tables = append(w.tables, f.sql(w.Table(i)))
	}
	return w, nil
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

// MaxAttempts returns how many attempts a client can make before keys would repeat.
func (w *Workload) MaxAttempts() int { return math.MaxInt32/w.Clients - 1 }

// Conflict returns what the statement does with a key that is taken.
func (w *Workload) Conflict() Conflict { return w.form.conflict }

// Returns reports whether the insert has a RETURNING clause.
func (w *Workload) Returns() bool { return w.form.returns }

// HasID reports whether the table has an identity column.
func (w *Workload) HasID() bool { return w.form.value == "id" }
