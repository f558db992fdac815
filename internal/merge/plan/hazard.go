package plan

import (
	"math"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgtype"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// Hazard says that a write which gets its time late may be skipped, or beat a newer one, and that no client would get an error.
// It has a conflict clause under a key with a rounded time, or it lets the latest time win.
type Hazard struct {
	// Running says that the time is the running clock's, which no flush can set back.
	Running bool
	// Rest has the parameters, counted from 0, in which two writes must agree to meet.
	Rest []int
	// Grain is what the time is rounded to, and Slack by how much closer two such writes may start than they came.
	// Slack is zero if it is not sure that they could meet.
	Grain, Slack time.Duration
	// Units, if there are any, are the parameters that name the units to which the time is cut.
	Units []int
}

const (
	// unknownGrain and unknownSlack are those of a time that is rounded by other means than its column's type.
	unknownGrain, unknownSlack = time.Second, 10 * time.Millisecond
	// orderSlack is the Slack of a time that keeps its microseconds, where only the order of two writes matters.
	orderSlack = 100 * time.Millisecond
)

var (
	// longUnit matches those of date_trunc and date_bin beside which a wait in the node is short.
	longUnit = regexp.MustCompile(`(?i)^'?(\d+ ?)?(min|minute|hour|day|week|month|quarter|year)s?'?$`)
	// truncation matches a value that is one call, once the time in it is a word.
	truncation = regexp.MustCompile(`(?i)^(?:pg_catalog ?\. ?)?(?:date_trunc|date_bin) ?\( ?\$(\d+)[^()]*\)$`)
)

// IsLongUnit reports whether the value of one of a Hazard's Units voids it.
func IsLongUnit(unit []byte) bool { return longUnit.Match(unit) }

// withoutValues returns what is left of a Hazard, which may be nil, for writes whose values are not looked at.
func (h *Hazard) withoutValues() *Hazard {
	if h == nil || h.Units != nil {
		return nil
	}
	return &Hazard{Running: h.Running}
}

// hazard returns the statement's, or nil. It takes the stored times that the statement compares.
func (b *builder) hazard(compared []string) *Hazard {
	var all []*Hazard
	if h := b.guardHazard(compared); h != nil {
		all = append(all, h)
	}
	for _, key := range b.Table.Keys {
		if h := b.keyHazard(key); h != nil {
			all = append(all, h)
		}
	}
	if all == nil {
		return nil
	}
	h := all[0]
	for _, other := range all[1:] {
		h.Running, h.Units, h.Grain = h.Running || other.Running, nil, max(h.Grain, other.Grain)
		if h.Slack = min(h.Slack, other.Slack); !slices.Equal(h.Rest, other.Rest) {
			h.Slack = 0
		}
	}
	return h
}

func (b *builder) keyHazard(key catalog.Key) *Hazard {
	if b.plan.Conflict == NoClause || b.plan.Keyed() || !b.arbitrates(key) || !b.timeMayDecide(key) || b.accumulates() {
		return nil
	}
	h, fine, sure := new(Hazard), false, true
	for _, name := range b.inTableOrder(key.Columns) {
		c := b.columns[name]
		asGiven := b.comparesAsGiven(key, c)
		switch cut := truncation.FindStringSubmatch(timeAsWord(c.sql)); {
		case asGiven && len(c.slots) == 0 && c.timed && !b.temporal(c.base.Type) && b.makesID(c): // as a ULID does
			return nil
		case !c.timed && asGiven && c.direct:
			h.Rest = append(h.Rest, b.paramOf(c.slots[0]))
		case !c.timed && !b.hashesClock(c):
			sure = sure && asGiven && !c.fresh && len(c.slots) == 0
		case c.base.OID == pgtype.DateOID, !c.changed && plain.IsCoarse(strings.ReplaceAll(c.sql, rowTime, "now()")):
		case key.Computed != nil && key.Computed.Coarse && key.Computed.MayRead(b.Table, c.Column):
		case cut != nil && !c.changed:
			slot, _ := strconv.Atoi(cut[1]) // it is all digits
			h.Units, h.Running = append(h.Units, b.paramOf(slot-firstSlot)), h.Running || b.runs(c)
			h.roundAs(c)
		default:
			fine, sure = true, sure && (asGiven && !c.fresh || b.temporal(c.base.Type) && key.Computed == nil)
			h.Running = h.Running || b.runs(c)
			h.roundAs(c)
		}
	}
	if fine {
		h.Units = nil
	} else if h.Units == nil {
		return nil
	}
	if !sure {
		h.Slack = 0
	}
	return h
}

// accumulates reports whether an upsert only adds to the row that it meets, so that nothing is lost if that is another.
func (b *builder) accumulates() bool {
	action := b.Insert.Conflict
	return action.Update && action.Where == nil && slices.ContainsFunc(action.Set, func(a sqltext.Assignment) bool {
		return slices.Contains(a.Value.Operators, "+") &&
			slices.ContainsFunc(a.Value.Columns, func(ref sqltext.ColumnRef) bool { return ref.Name == a.Column && b.excluded(&ref) == nil })
	})
}

// guardHazard looks for a write that stores its time, and takes effect only if that is later than the stored one.
// One that computes with the time, as for a lease or a throttle, means no such order.
func (b *builder) guardHazard(compared []string) *Hazard {
	if len(compared) == 0 || b.Insert.Conflict.Where == nil {
		return nil
	}
	computes := func(e sqltext.Expr) bool {
		return slices.Contains(e.Operators, "+") || slices.Contains(e.Operators, "-")
	}
	where := *b.Insert.Conflict.Where
	for _, a := range b.Insert.Conflict.Set {
		c := b.columns[a.Column]
		tested := plain.MayTestBelow(where.SQL(slotSQL), a.Column)
		if c == nil || !c.setToTime || c.base.OID == pgtype.DateOID || !tested || !b.readsTime(where) || computes(where) || computes(a.Value) || c.given != nil && computes(*c.given) {
			continue
		}
		h := &Hazard{Running: b.runs(c) || b.leadsTo(runningClocks, slices.Concat(funcNames(where), funcNames(a.Value)))}
		if len(b.plan.Keys) == 0 && !b.plan.Keyed() || b.plan.LooseKeys {
			return h
		}
		if b.plan.OncePerKey {
			h.roundAs(c)
		} else {
			h.Slack = orderSlack
		}
		for _, slot := range slices.Concat(b.plan.Keys...) {
			h.Rest = append(h.Rest, b.paramOf(slot))
		}
		return h
	}
	return nil
}

func (b *builder) paramOf(slot int) int { return b.binding.Sources[slot].Param }

// roundAs widens Grain and Slack to those of a column.
func (h *Hazard) roundAs(c *column) {
	grain, slack := unknownGrain, unknownSlack
	if c.base.Category == catalog.CategoryDateTime && c.base.modifier >= 0 {
		grain = time.Microsecond * time.Duration(math.Pow10(microseconds-int(c.base.modifier)))
		slack = max(grain/4, time.Millisecond)
	}
	h.Grain, h.Slack = max(h.Grain, grain), max(h.Slack, slack)
}

// runs reports whether a column's time may be the running clock's.
func (b *builder) runs(c *column) bool {
	own := func(c *column) bool { return b.leadsTo(runningClocks, c.asked) }
	return own(c) || (c.changed || c.Generated) && (slices.ContainsFunc(b.triggers(), b.stamps) || slices.ContainsFunc(b.row, own))
}
