package workload

import (
	"bytes"
	"iter"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
)

// Kind is the part that an attempt plays.
type Kind uint8

// The kinds. Those from BadCheck on can never be stored.
const (
	Fresh     Kind = iota // a new key
	Repeat                // the key of its client's last fresh row
	Borrowed              // the key of another client's row
	Racing                // a new key, which the load has a client of another node borrow at once
	Old                   // the key of a prefilled row
	Contested             // a key that other clients use at about the same time
	Held                  // a contested key that a holder's transaction has locked
	Select                // not an insert
	BadCheck
	BadNull
	BadText
	BadLength
	BadParent
	BadPartition
	BadSyntax // these spoil the value of one column; see spoil.go
	BadRange
	BadTime
	BadField
	BadRule
)

var kindCodes = [...]string{
	BadCheck: "23514", BadNull: "23502", BadText: "22P02",
	BadLength: "22001", BadParent: "23503", BadPartition: "23514",
	BadSyntax: "22P02", BadRange: "22003", BadTime: "22007", BadField: "22008", BadRule: "23514",
}

// Invalid reports whether the database must reject a row of this kind.
func (k Kind) Invalid() bool { return k >= BadCheck }

// Code returns the error that an invalid row must get.
func (k Kind) Code() record.Code { return record.CodeOf(kindCodes[k]) }

// Key identifies a row in the unique index of its table.
type Key struct{ Table, Workflow, Seq int32 }

// Row is the plan of one attempt.
type Row struct {
	Token record.Token
	Kind  Kind
	Key
	Large         bool
	InTransaction bool
	ReadBack      bool

	small  bool // it has next to no payload
	leads  bool // see Lead
	hash   uint64
	victim string // the column whose value it spoils
}

const (
	contestSlot = 10 * time.Millisecond

	// HoldSlot is how long a set of held keys is in use, and locked.
	HoldSlot = 2 * time.Second
	// HeldKeys is the number of keys in such a set.
	HeldKeys = 64

	// Workflows beyond the Zipf range: the contested one, the held ones, and one with no parent row.
	contestedWorkflow = 0
	firstHeldWorkflow = 1
	orphanWorkflow    = firstHeldWorkflow + HeldKeys
)

// The independent draws that make a row.
const (
	drawSelect = iota + 1
	drawKind
	drawBad
	drawRepeat
	drawTable
	drawWorkflow
	drawLarge
	drawSize
	drawTransaction
	drawReadBack
	drawOther
	drawNull
	drawGap
)

// Row returns the plan of an attempt.
func (w *Workload) Row(token record.Token, due time.Duration) Row {
	r := Row{Token: token, hash: w.hash(token)}
	r.Kind = w.kind(token, r.hash)
	r.Large = chance(r.hash, drawLarge) < w.Large
	r.InTransaction = chance(r.hash, drawTransaction) < w.Transactions
	switch r.Kind {
	case Repeat:
		r.Kind, r.Key = w.earlierKey(&r, token)
	case Borrowed:
		other, back := int(draw(r.hash, drawOther)>>33), 1<<(draw(r.hash, drawOther)%8)
		other = (token.Client() + 1 + other%max(1, w.Clients-1)) % w.Clients
		r.Kind, r.Key = w.earlierKey(&r, record.NewToken(other, max(token.Index()/2, token.Index()-back)))
	case Old:
		r.Key = w.oldRow(w.tableOf(r.hash), int(draw(r.hash, drawOther)%uint64(w.oldRows()))).Key
	case Contested:
		r.Key = Key{Workflow: int32(w.Workflows + contestedWorkflow), Seq: w.Base + int32(due/contestSlot) + 1}
	case Held:
		r.Key = w.heldKey(int(due/HoldSlot), int(r.hash%HeldKeys))
	default:
		r.Key = w.freshKey(token)
	}
	if r.Kind == BadParent {
		r.Workflow = int32(w.Workflows + orphanWorkflow)
	}
	r.victim = w.tables[r.Table].victim(&r)
	r.ReadBack = r.Kind == Fresh && chance(r.hash, drawReadBack) < w.ReadBack
	return r
}

// Sent returns the row of an attempt that was made.
func (w *Workload) Sent(token record.Token, a *record.Attempt) Row {
	r := w.Row(token, a.Due)
	if a.Rival != 0 {
		r.Kind, r.Key, r.ReadBack = Borrowed, w.freshKey(a.Rival), false
	}
	return r
}

// Gap returns the time from a row to its client's next, as a multiple of the mean.
func (w *Workload) Gap(r *Row) float64 {
	if w.Uniform {
		return 1
	}
	return 0.5 + chance(r.hash, drawGap)
}

// oldRows returns the number of prefilled rows in a table.
func (w *Workload) oldRows() int { return (w.Prefill + w.Tables - 1) / w.Tables }

// oldRow returns one of them. Their workflows spread evenly over the index.
func (w *Workload) oldRow(table int32, i int) Row {
	hash := mix(w.hash(record.Token(i)) + uint64(table))
	return Row{Key: Key{Table: table, Workflow: int32(hash % uint64(w.Workflows)), Seq: int32(i) + 1}, small: true, hash: hash}
}

func (w *Workload) tableOf(hash uint64) int32 { return zipf(draw(hash, drawTable), w.Tables) }

// HolderRow returns the row with which a holder locks one of a slot's keys.
func (w *Workload) HolderRow(slot, i int) Row {
	return Row{Token: record.NewToken(w.Clients, 0), Key: w.heldKey(slot, i)}
}

func (w *Workload) hash(token record.Token) uint64 { return mix(mix(w.Seed) ^ uint64(token)) }

func (w *Workload) kind(token record.Token, hash uint64) Kind {
	f := w.tables[w.tableOf(hash)].form
	switch u := chance(hash, drawKind); {
	case chance(hash, drawSelect) < w.Selects:
		return Select
	case u < w.Bad, token.Client() < w.BadClients:
		return f.bad[draw(hash, drawBad)%uint64(len(f.bad))]
	case u < w.Bad+w.Contested:
		return Contested
	case u < w.Bad+w.Contested+w.Held:
		return Held
	case (f.conflict == Skip || f.conflict == Overwrite) && chance(hash, drawRepeat) < w.Repeats:
		return Repeat
	}
	return Fresh
}

// freshKey has a skewed workflow and a seq that no other attempt has.
func (w *Workload) freshKey(token record.Token) Key {
	hash := w.hash(token)
	workflow := zipf(draw(hash, drawWorkflow), w.Workflows)
	if w.tables[w.tableOf(hash)].even {
		workflow = int32(draw(hash, drawWorkflow) % uint64(w.Workflows))
	}
	return Key{
		Table:    w.tableOf(hash),
		Workflow: workflow,
		Seq:      w.Base + int32(token.Index()*w.Clients+token.Client()+1),
	}
}

// earlierKey finds the last fresh row of the same form before a token. With none near, the row is fresh itself.
func (w *Workload) earlierKey(r *Row, before record.Token) (Kind, Key) {
	const reach = 64
	f := w.tables[w.tableOf(r.hash)].form
	for back := 1; back <= min(reach, before.Index()); back++ {
		earlier := before - record.Token(back)
		if hash := w.hash(earlier); w.kind(earlier, hash) == Fresh && w.tables[w.tableOf(hash)].form == f {
			return r.Kind, w.freshKey(earlier)
		}
	}
	return Fresh, w.freshKey(r.Token)
}

func (w *Workload) heldKey(slot, i int) Key {
	return Key{Workflow: int32(w.Workflows + firstHeldWorkflow + i), Seq: w.Base + int32(slot) + 1}
}

// OwnsDetail reports whether an error's detail can be about this row. The
// errors that quote a row or its key all show its seq, or the random column of its key.
func (w *Workload) OwnsDetail(r *Row, code, detail string) bool {
	if detail == "" || (code != "23505" && code != "23514" && code != "23502") {
		return true
	}
	t := &w.tables[r.Table]
	return strings.Contains(detail, strconv.Itoa(int(r.Seq))) ||
		(t.columns[t.key[0]].ofKey && strings.Contains(detail, string(t.columns[t.key[0]].encode(nil, w, r, wire.Text))))
}

const tokenLabel = `"token": `

// Tokens yields the token of every payload that appears in a run of bytes.
func Tokens(data []byte) iter.Seq[record.Token] {
	return func(yield func(record.Token) bool) {
		for {
			var found bool
			if _, data, found = bytes.Cut(data, []byte(tokenLabel)); !found {
				return
			}
			var token record.Token
			digits := 0
			for ; digits < len(data) && '0' <= data[digits] && data[digits] <= '9'; digits++ {
				token = 10*token + record.Token(data[digits]-'0')
			}
			if 0 < digits && digits < len(data) && data[digits] == '}' && !yield(token) {
				return
			}
		}
	}
}

// mix is the SplitMix64 step: a cheap hash that maps distinct values to distinct values.
func mix(x uint64) uint64 {
	x += 0x9e3779b97f4a7c15
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func draw(hash, which uint64) uint64 { return mix(hash + which<<56) }

func chance(hash, which uint64) float64 { return unit(draw(hash, which)) }

func unit(x uint64) float64 { return float64(x>>11) / (1 << 53) }

// zipf maps a random value to a rank below n. Rank k has a weight of about 1/(k+1).
// It uses only exact arithmetic, since the machine that audits must get the same
// rank as the one that sent: pick one of the ranges 1, 2-3, 4-7 and so on, then
// a member, and draw again if that lies past n.
func zipf(x uint64, n int) int32 {
	ranges := uint64(math.Ilogb(float64(n)) + 1)
	for ; ; x = mix(x) {
		low := uint64(1) << (x % ranges)
		if rank := low + (x>>32)%low; rank <= uint64(n) {
			return int32(rank - 1)
		}
	}
}
