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
	"github.com/pgcarpool/pgcarpool/internal/merge/value"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// TimedKey is a key in which only a rounded time may tell some new rows apart. It says when rows are sent, and never what is stored.
// Every key that the time can reach is one, unless it plainly has an ID or microseconds, or no more than the minute.
type TimedKey struct {
	Salt  uint32        // tells it from other keys
	Grain time.Duration // to which the time is rounded, or zero if only the server knows
	Rest  []int         // rows meet only if they agree in these slots
	Wide  bool          // the same key is listed with a longer Rest too

	voids []int // a row with a NULL in one of these slots meets no other
	units []int // if there are any, the time is only cut to the units that these slots name
}

// Binds reports whether a row could meet another under the key because they have waited together.
func (k *TimedKey) Binds(cells []value.Cell) bool {
	isNull := func(slot int) bool { return cells[slot].Bytes == nil }
	isFine := func(slot int) bool { return !coarseUnit.Match(cells[slot].Bytes) }
	return !slices.ContainsFunc(k.voids, isNull) && (k.units == nil || slices.ContainsFunc(k.units, isFine))
}

// GrainOf is Grain for one row.
func (k *TimedKey) GrainOf(cells []value.Cell) time.Duration {
	if len(k.units) == 1 {
		return unitGrain(string(cells[k.units[0]].Bytes))
	}
	return k.Grain
}

func unitGrain(unit string) time.Duration {
	switch strings.TrimSuffix(strings.ToLower(strings.Trim(unit, "'")), "s") {
	case "second", "sec":
		return time.Second
	case "millisecond":
		return time.Millisecond
	}
	return 0
}

var (
	// No wait in a node brings rows together that came a coarseUnit apart.
	coarseUnit = regexp.MustCompile(`(?i)^'?(minute|hour|day|week|month|quarter|year)s?'?$`)
	// truncation matches a value that is one call, once the time in it is a word.
	truncation = regexp.MustCompile(`(?i)^(?:pg_catalog ?\. ?)?date_trunc ?\( ?(?:\$(\d+)|('\w+'))[^()]*\)$`)
	// inZone matches one that is that word in some zone.
	inZone     = regexp.MustCompile(`(?i)^(\(? ?t at time zone (\$\d+|'[\w/]+')[\w:. "]*\)?|(pg_catalog ?\. ?)?timezone ?\([^()]*, ?t ?\))$`)
	timeAsWord = strings.NewReplacer(rowTime, "t", runningClock, "t").Replace

	randomMakers = append([]string{"gen_random_bytes", "uuidv7", "uuid_generate_v1", "uuid_generate_v1mc"}, idMakers...)
)

const runningClock = "pg_catalog.clock_timestamp()"

func (b *builder) buildTimedKeys() {
	if b.Insert.Call != nil || b.plan.Keyed() {
		return
	}
	for i, key := range b.Table.Keys {
		timed, ok := b.timedKey(key)
		if !ok {
			continue
		}
		timed.Salt = b.Table.OID + uint32(i)<<24
		b.plan.TimedKeys = append(b.plan.TimedKeys, timed)
		// Rows may meet although they differ in a slot that the key computes with. The wider series alone would not do,
		// since other rows that come close behind each other break it.
		if sure := b.sureSlots(key); slices.ContainsFunc(timed.Rest, func(slot int) bool { return !slices.Contains(sure, slot) && !slices.Contains(timed.units, slot) }) {
			timed.Salt, timed.Rest, timed.Wide = ^timed.Salt, sure, true
			b.plan.TimedKeys = append(b.plan.TimedKeys, timed)
		}
	}
}

// compares reports whether a key tests a column for equality as it is stored, and whether that is also as it was given.
func (b *builder) compares(key catalog.Key, c *column) (asStored, asGiven bool) {
	asStored = !key.Excludes && (key.Computed == nil || !key.Computed.MayRead(b.Table, c.Column))
	return asStored, asStored && !c.changed && !b.partitionsGenerate()
}

// sureSlots returns those in which two rows cannot differ if they meet under a key.
func (b *builder) sureSlots(key catalog.Key) (slots []int) {
	for _, name := range b.inTableOrder(key.Columns) {
		c := b.columns[name]
		bare := c.direct || c.given != nil && c.given.Plain != nil
		if _, asGiven := b.compares(key, c); asGiven && bare && (c.hasOneSpelling() || c.base.OID == pgtype.BoolOID || c.base.Labels != nil) {
			slots = append(slots, c.slots...)
		}
	}
	return slots
}

func (b *builder) timedKey(key catalog.Key) (timed TimedKey, ok bool) {
	var grains []time.Duration
	for _, name := range b.inTableOrder(key.Columns) {
		c := b.columns[name]
		asStored, asGiven := b.compares(key, c)
		if asStored && b.isID(c) || asGiven && c.keepsMicroseconds() {
			return timed, false
		}
		if asGiven && c.direct && !key.NullsMeet || asStored && c.direct && b.getsID(c) {
			timed.voids = append(timed.voids, c.slots...)
		}
		for _, from := range b.sourcesOf(c) {
			timed.Rest = append(timed.Rest, b.slotsBehind(from)...)
			switch cut := truncation.FindStringSubmatch(timeAsWord(from.sql)); {
			case !b.mayHoldTime(from), c.base.OID == pgtype.DateOID:
			case cut != nil && !from.changed && cut[1] != "":
				param, _ := strconv.Atoi(cut[1]) // it is all digits
				timed.units = append(timed.units, param-firstSlot)
			case cut != nil && !from.changed && coarseUnit.MatchString(cut[2]):
			case asGiven && from == c:
				grains = append(grains, c.grain(cut))
			default:
				grains = append(grains, 0)
			}
		}
	}
	if grains == nil {
		return timed, timed.units != nil
	}
	if timed.units = nil; slices.Max(grains) > 0 { // any one column tells rows apart
		timed.Grain = max(slices.Max(grains), time.Millisecond)
	}
	return timed, true
}

// grain returns how far c's time is plainly rounded, or zero. cut is its match of truncation.
func (c *column) grain(cut []string) time.Duration {
	if cut != nil {
		return unitGrain(cut[2])
	}
	if (c.sql == rowTime || c.sql == runningClock) && c.base.Category == catalog.CategoryDateTime && c.base.modifier >= 0 {
		return time.Microsecond * time.Duration(math.Pow10(microseconds-int(c.base.modifier)))
	}
	return 0
}

func (c *column) keepsMicroseconds() bool {
	whole := c.base.OID == pgtype.TimestampOID && (c.base.modifier < 0 || c.base.modifier == microseconds)
	return c.timed && (!c.coarse || whole && inZone.MatchString(timeAsWord(c.sql)))
}

// sourcesOf returns the columns that c's value is made of.
func (b *builder) sourcesOf(c *column) []*column {
	return slices.DeleteFunc(slices.Clone(b.row), func(from *column) bool {
		return from != c && (!c.Generated || !b.generatedFrom(c, from)) && (!b.partitionsGenerate() || !b.mayHoldTime(from))
	})
}

// partitionsGenerate reports whether a partition may compute a column otherwise than the table.
func (b *builder) partitionsGenerate() bool {
	return slices.ContainsFunc(b.Table.Expressions, func(own catalog.Expression) bool {
		return own.Place == "a generated column of a partition" && !slices.ContainsFunc(b.Table.Expressions, func(e catalog.Expression) bool {
			return strings.HasPrefix(e.Place, "generated column ") && slices.Equal(e.Calls, own.Calls)
		})
	})
}

// mayHoldTime reports whether the time may reach a column. It does so for a generated one only through its sources.
func (b *builder) mayHoldTime(c *column) bool {
	own := func(c *column) bool { return c.ownTime || b.leadsTo(runningClocks, c.asked) }
	if c.Generated || !c.changed || !c.timed && !slices.ContainsFunc(b.triggers(), b.stamps) {
		return own(c)
	}
	return b.sharesCode || slices.ContainsFunc(b.ingredients(c), func(from *column) bool {
		return own(from) || slices.ContainsFunc(b.assignmentsOf(from), func(a plain.Assignment) bool { return a.Opaque || hasAny(a.Calls, runningClocks) })
	})
}

// isID reports whether a column surely has a drawn or random part. Holding such rows back would only slow them.
func (b *builder) isID(c *column) bool {
	if slices.ContainsFunc(b.assignmentsOf(c), func(a plain.Assignment) bool { return a.To == c.Name }) {
		return b.getsID(c) && (c.sql == "NULL" || b.startsAsID(c))
	}
	return b.startsAsID(c)
}

// startsAsID is isID before any trigger. A value with parameters may choose one of those.
func (b *builder) startsAsID(c *column) bool {
	return len(c.draws) > 0 || len(c.slots) == 0 && !b.temporal(c.base.Type) && makesID(func(names ...string) bool { return b.leadsTo(names, c.asked) })
}

// getsID reports whether triggers assign IDs to a column, and nothing else.
func (b *builder) getsID(c *column) bool {
	assignments := b.assignmentsOf(c)
	isID := func(name string) bool {
		return b.columns[name] != nil && !b.columns[name].changed && b.startsAsID(b.columns[name])
	}
	return assignments != nil && !b.temporal(c.base.Type) && !slices.ContainsFunc(assignments, func(a plain.Assignment) bool {
		return a.Partly || !makesID(func(names ...string) bool { return hasAny(a.Calls, names) }) && !slices.ContainsFunc(a.From, isID)
	})
}

// makesID reports whether a value with some calls has many random bits, or a draw. random() alone may give just a digit or two.
func makesID(callsAny func(names ...string) bool) bool {
	return callsAny(randomMakers...) || callsAny("random") && callsAny("md5")
}

func hasAny(list, names []string) bool {
	return slices.ContainsFunc(list, func(name string) bool { return slices.Contains(names, name) })
}
