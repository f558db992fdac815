package workload

import (
	"bytes"
	"iter"
	"math"
	"strconv"
	"time"

	"pgcarpool/internal/bench/record"
)

// Kind is the part that an attempt plays.
type Kind uint8

// The kinds. Those from BadCheck on can never be stored.
const (
	Fresh     Kind = iota // a new key
	Repeat                // the key of its client's last fresh row
	Contested             // a key that other clients use at about the same time
	Held                  // a contested key that a holder's transaction has locked
	Select                // not an insert
	BadCheck
	BadNull
	BadText
	BadLength
	BadParent
	BadPartition
)

var kindCodes = [...]string{
	BadCheck: "23514", BadNull: "23502", BadText: "22P02",
	BadLength: "22001", BadParent: "23503", BadPartition: "23514",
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

	hash uint64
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
)

// Row returns the plan of an attempt.
func (w *Workload) Row(token record.Token, due time.Duration) Row {
	r := Row{Token: token, hash: w.hash(token)}
	r.Kind = w.kind(r.hash)
	r.Large = chance(r.hash, drawLarge) < w.Large
	r.InTransaction = chance(r.hash, drawTransaction) < w.Transactions
	switch r.Kind {
	case Repeat:
		r.Kind, r.Key = w.repeatedKey(token)
	case Contested:
		r.Key = Key{Workflow: int32(w.Workflows + contestedWorkflow), Seq: int32(due/contestSlot) + 1}
	case Held:
		r.Key = w.heldKey(int(due/HoldSlot), int(r.hash%HeldKeys))
	default:
		r.Key = w.freshKey(token)
	}
	if r.Kind == BadParent {
		r.Workflow = int32(w.Workflows + orphanWorkflow)
	}
	r.ReadBack = r.Kind == Fresh && chance(r.hash, drawReadBack) < w.ReadBack
	return r
}

// HolderRow returns the row with which a holder locks one of a slot's keys.
func (w *Workload) HolderRow(slot, i int) Row {
	return Row{Token: record.NewToken(w.Clients, 0), Key: w.heldKey(slot, i)}
}

func (w *Workload) hash(token record.Token) uint64 { return mix(mix(w.Seed) ^ uint64(token)) }

func (w *Workload) kind(hash uint64) Kind {
	switch u := chance(hash, drawKind); {
	case chance(hash, drawSelect) < w.Selects:
		return Select
	case u < w.Bad:
		return w.form.bad[draw(hash, drawBad)%uint64(len(w.form.bad))]
	case u < w.Bad+w.Contested:
		return Contested
	case u < w.Bad+w.Contested+w.Held:
		return Held
	case chance(hash, drawRepeat) < w.Repeats:
		return Repeat
	}
	return Fresh
}

// freshKey has a skewed workflow and a seq that no other attempt has.
func (w *Workload) freshKey(token record.Token) Key {
	hash := w.hash(token)
	return Key{
		Table:    zipf(draw(hash, drawTable), w.Tables),
		Workflow: zipf(draw(hash, drawWorkflow), w.Workflows),
		Seq:      int32(token.Index()*w.Clients + token.Client() + 1),
	}
}

// repeatedKey finds the client's last fresh row. With none near, the row is fresh itself.
func (w *Workload) repeatedKey(token record.Token) (Kind, Key) {
	const reach = 64
	for back := 1; back <= min(reach, token.Index()); back++ {
		if earlier := token - record.Token(back); w.kind(w.hash(earlier)) == Fresh {
			return Repeat, w.freshKey(earlier)
		}
	}
	return Fresh, w.freshKey(token)
}

func (w *Workload) heldKey(slot, i int) Key {
	return Key{Workflow: int32(w.Workflows + firstHeldWorkflow + i), Seq: int32(slot) + 1}
}

// OwnsDetail reports whether an error's detail can be about this row. The
// errors that quote a row or its key all show its seq.
func (r *Row) OwnsDetail(code, detail string) bool {
	if detail == "" || (code != "23505" && code != "23514" && code != "23502") {
		return true
	}
	return bytes.Contains([]byte(detail), strconv.AppendInt(nil, int64(r.Seq), 10))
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
