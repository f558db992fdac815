// Package reach widens a statement's footprint by what the database runs on its behalf: the bodies of
// functions, triggers, defaults, views and policies.
//
// Without it the proxy would have to pin every client that calls a function, because a custom setting
// made inside one cannot be listed afterwards, and probe after every write, in case a sequence was drawn.
// With it, a statement that reaches nothing stateful costs a few map look-ups.
package reach

import (
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// Reach is all that some statements may leave in a server session. Its Refs are unused.
type Reach struct {
	classify.Footprint
	Sequences []uint32 // those it may draw from, unless it has the Draws effect
	Namesakes []string // and the names of others, each of which many schemas have; letters, digits and _ only
}

// maxSequences is how many sequences a Reach names before it has the Draws effect instead.
const maxSequences = 16

// Reset empties r and keeps its memory.
func (r *Reach) Reset() {
	r.Footprint.Reset()
	r.Sequences, r.Namesakes = r.Sequences[:0], r.Namesakes[:0]
}

// MayDraw reports whether a sequence may have been drawn.
func (r *Reach) MayDraw() bool { return len(r.Sequences) > 0 || r.DrawsUnlisted() }

// DrawsUnlisted reports whether one may have been drawn that is not in Sequences.
func (r *Reach) DrawsUnlisted() bool { return len(r.Namesakes) > 0 || r.Effects.Has(classify.Draws) }

// add widens r and reports whether it changed.
func (r *Reach) add(other *Reach) bool {
	effects, size := r.Effects, r.size()
	r.Add(&other.Footprint)
	r.Sequences = union(r.Sequences, other.Sequences, &r.Effects)
	r.Namesakes = union(r.Namesakes, other.Namesakes, &r.Effects)
	return r.Effects != effects || r.size() != size
}

func union[T comparable](sequences, more []T, effects *classify.Effects) []T {
	for _, sequence := range more {
		switch {
		case slices.Contains(sequences, sequence):
		case len(sequences) == maxSequences:
			*effects |= classify.Draws
		default:
			sequences = append(sequences, sequence)
		}
	}
	return sequences
}

func (r *Reach) size() int {
	return len(r.Settings) + len(r.Locals) + len(r.Sequences) + len(r.Namesakes)
}

// How long a check of the catalog stays good. DDL that does not pass through this node goes unseen for that long.
const (
	lifetime = time.Second

	// A new client, a known table's first use and a call of a user's function each get an extra check. One
	// costs the server about a millisecond, so under load they are rationed.
	extraInterval = 100 * time.Millisecond
	extraBurst    = 50

	// largeCatalog is the number of rows past which a check costs milliseconds, and so is made less often.
	largeCatalog  = 5000
	largeLifetime = 10 * time.Second
)

// Catalog is what is known of one database. It is safe for concurrent use.
type Catalog struct {
	current atomic.Pointer[state]
	changed atomic.Pointer[time.Time]
	claimed atomic.Int64 // when someone last took on the routine check, in Unix nanoseconds

	extra     *rate.Limiter
	surprises atomic.Uint64
	vetted    refSet // the functions and written tables met so far; any other may be newer than the last check
}

// NewCatalog returns a Catalog that knows nothing yet.
func NewCatalog() *Catalog {
	return &Catalog{extra: rate.NewLimiter(rate.Every(extraInterval), extraBurst)}
}

// state is the outcome of one check.
type state struct {
	graph   *graph // nil if the catalog could not be read
	checked time.Time
}

// ErrForbidden means that the server does not let the role read the catalog.
var ErrForbidden = errors.New("the catalog is closed to the role")

// Ask runs a simple query that ends its own transaction, and returns the rows of all its statements.
type Ask func(sql string) ([][]string, error)

// Changed notes that DDL may have committed.
func (c *Catalog) Changed() {
	now := time.Now()
	c.changed.Store(&now)
}

// LastChange returns a value that differs after each call of Changed.
func (c *Catalog) LastChange() *time.Time { return c.changed.Load() }

// Version identifies the catalog's present content. It is empty while that is unknown.
func (c *Catalog) Version() string {
	if st := c.current.Load(); st != nil && st.graph != nil {
		return st.graph.fingerprint
	}
	return ""
}

// Resolve sets out to what f reaches, as far as is known.
func (c *Catalog) Resolve(f *classify.Footprint, out *Reach) {
	out.Reset()
	out.add(&Reach{Footprint: classify.Footprint{Effects: f.Effects, Settings: f.Settings, Locals: f.Locals}})
	st := c.current.Load()
	if st == nil || st.graph == nil {
		if f.Acts() {
			out.Effects |= classify.Unknown
		}
		return
	}
	if len(st.graph.reaches) == 0 {
		return
	}
	for _, ref := range f.Refs {
		if r := st.graph.reaches[ref]; r != nil {
			out.add(r)
		}
	}
	if r := st.graph.reaches[ambient()]; r != nil {
		out.add(r)
	}
	if r := st.graph.reaches[eventTriggers()]; r != nil && f.Effects.Has(classify.ChangesSchema) {
		out.add(r)
	}
}

// Has reports whether f is known to reach any of the effects.
func (c *Catalog) Has(f *classify.Footprint, effects classify.Effects) bool {
	if f.Effects.Has(effects) {
		return true
	}
	st := c.current.Load()
	if st == nil || st.graph == nil || !st.graph.effects.Has(effects) {
		return false
	}
	return slices.ContainsFunc(f.Refs, func(ref classify.Ref) bool {
		r := st.graph.reaches[ref]
		return r != nil && r.Effects.Has(effects)
	})
}

// Stale reports whether the caller should Refresh before it trusts Resolve for f. A client that
// connected at the given time must see all DDL from before then.
func (c *Catalog) Stale(f *classify.Footprint, connected time.Time) bool {
	st, refs := c.current.Load(), f.Refs
	if st != nil && f.Effects.Has(classify.ChangesSchema) && !f.Acts() {
		return false // or a migration would read the catalog again after each of its statements
	}
	if changed := c.changed.Load(); st == nil || changed != nil && st.checked.Before(*changed) {
		return true
	}
	wantsExtra := st.checked.Before(connected)
	for _, ref := range refs {
		if ref.Kind() == classify.Use {
			continue
		}
		if !c.vetted.has(ref) {
			if st.graph == nil || !st.graph.relations[ref.As(classify.Use)] {
				return true
			}
			c.vetted.add(ref)
			wantsExtra = true
		}
		wantsExtra = wantsExtra || st.graph != nil && st.graph.written[ref]
	}
	age := time.Since(st.checked)
	if st.graph != nil && st.graph.size > largeCatalog {
		return age > largeLifetime && c.claim(largeLifetime)
	}
	return wantsExtra && c.extra.Allow() || age > lifetime && c.claim(lifetime)
}

// claim lets one caller in each period make the routine check.
func (c *Catalog) claim(period time.Duration) bool {
	last, now := c.claimed.Load(), time.Now().UnixNano()
	return time.Duration(now-last).Abs() > period && c.claimed.CompareAndSwap(last, now)
}

// Refresh checks the catalog's fingerprint, and reads the catalog again if that has changed. After
// ErrForbidden nothing is known, so that Resolve takes the broad view. Any other error changes nothing.
func (c *Catalog) Refresh(ask Ask, refs []classify.Ref) error {
	next := &state{checked: time.Now()}
	var err error
	if next.graph, err = c.read(ask); err != nil {
		if e, ok := errors.AsType[*wire.Error](err); !ok || e.Class() != "42" {
			return err
		}
		err = fmt.Errorf("%w: %w", ErrForbidden, err)
	}
	if last := c.current.Load(); last != nil && last.graph != nil && next.graph != nil && c.surprised(last.graph, next.graph) {
		c.surprises.Add(1)
	}
	for {
		last := c.current.Load()
		if last != nil && last.checked.After(next.checked) || c.current.CompareAndSwap(last, next) {
			break
		}
	}
	for _, ref := range refs {
		if ref.Kind() != classify.Use {
			c.vetted.add(ref)
		}
	}
	return err
}

// Surprises counts the times that something in use turned out to leave more state than was known. A backend
// that has served clients since before the last time may carry some.
func (c *Catalog) Surprises() uint64 { return c.surprises.Load() }

func (c *Catalog) surprised(old, next *graph) bool {
	if old == next {
		return false
	}
	for ref, r := range next.reaches {
		if ref.Kind() != classify.Use && !c.vetted.has(ref) {
			continue
		}
		var known Reach
		if was := old.reaches[ref]; was != nil {
			known.add(was)
		}
		more := classify.Footprint{Effects: r.Effects & classify.Lasting, Settings: r.Settings, Locals: r.Locals}
		if known.add(&Reach{Footprint: more}) {
			return true
		}
	}
	return false
}

func (c *Catalog) read(ask Ask) (*graph, error) {
	rows, err := ask(preamble + fingerprintSQL)
	if err != nil {
		return nil, fmt.Errorf("check the catalog: %w", err)
	}
	if len(rows) != 1 || len(rows[0]) != 2 {
		return nil, errors.New("check the catalog: no fingerprint")
	}
	size, fingerprint := rows[0][0], rows[0][0]+"/"+rows[0][1]
	if st := c.current.Load(); st != nil && st.graph != nil && st.graph.fingerprint == fingerprint {
		return st.graph, nil
	}
	if rows, err = ask(preamble + graphSQL); err != nil {
		return nil, fmt.Errorf("read the catalog: %w", err)
	}
	return newGraph(fingerprint, size, rows)
}
