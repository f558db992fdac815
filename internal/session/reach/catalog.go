package reach

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"pgcarpool/internal/backend"
	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/wire"
)

// Catalog is what is known of one database. It is safe for concurrent use.
type Catalog struct {
	current atomic.Pointer[Reading]
	changed atomic.Pointer[time.Time]
	vetted  refSet // the functions and written tables that have been verified since the last DDL through this node
}

// NewCatalog returns a Catalog that knows nothing yet.
func NewCatalog() *Catalog { return &Catalog{} }

// Reading is what was known at one time. A nil Reading knows nothing.
type Reading struct {
	graph   *graph
	began   time.Time
	took    time.Duration // to compare the versions
	renewed atomic.Bool   // someone has set out to replace it
}

// ErrForbidden means that the server does not let the role read the catalog.
var ErrForbidden = errors.New("the catalog is closed to the role")

// Ask runs the statements of Shield and then sql, in a transaction of their own, and returns all their rows.
// With arguments, sql is one statement, which is worth keeping prepared.
type Ask func(sql string, args ...string) ([][]string, error)

// Shield returns statements that guard a transaction from the settings of the client whose backend it borrows.
func Shield() []string {
	return []string{backend.Undeferred, `SELECT WHERE pg_catalog.concat(pg_catalog.set_config('statement_timeout', '0', true),
pg_catalog.set_config('lock_timeout', '1s', true), pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true),
pg_catalog.set_config('jit', 'off', true), pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true)) IS NULL`}
}

// Shielded returns the statements of Shield and then sql, as one text.
func Shielded(sql string) string { return strings.Join(append(Shield(), sql), ";") }

// Changed notes that DDL may have committed through this node.
func (c *Catalog) Changed() {
	now := time.Now()
	c.changed.Store(&now)
	c.vetted.clear()
}

// LastChange returns a value that differs after each call of Changed.
func (c *Catalog) LastChange() *time.Time { return c.changed.Load() }

// Reading returns what is known now.
func (c *Catalog) Reading() *Reading { return c.current.Load() }

// Differs reports whether DDL has come between two readings.
func (r *Reading) Differs(other *Reading) bool { return r.known() != other.known() }

func (r *Reading) known() *graph {
	if r == nil {
		return nil
	}
	return r.graph
}

// Resolve sets out to what f reaches, as far as is known.
func (c *Catalog) Resolve(f *classify.Footprint, out *Reach) {
	out.Reset()
	c.current.Load().Widen(f, out)
}

// Widen adds to out what f reached by this reading.
func (r *Reading) Widen(f *classify.Footprint, out *Reach) {
	out.add(stateOf(f))
	g := r.known()
	switch {
	case g == nil && f.Acts():
		out.Effects |= classify.Unknown
	case g != nil && len(g.reaches) > 0:
		for ref := range roots(f, f.Refs) {
			if more := g.reaches[ref]; more != nil {
				out.add(more)
			}
		}
	}
}

// Mention adds to out, as Locals, the custom settings of the functions that f's DDL names. What it defines with
// them may be used and gone before it can be read.
func (r *Reading) Mention(f *classify.Footprint, out *Reach) {
	g := r.known()
	if g == nil || len(g.customs) == 0 || !f.Effects.Has(classify.MayHold|classify.ChangesSchema) {
		return
	}
	for _, ref := range f.Refs {
		if more := g.reaches[ref.As(classify.Call)]; more != nil {
			out.Mention(&more.Footprint)
		}
	}
}

// Customs returns the names of the custom settings that any definition makes.
func (r *Reading) Customs() []string {
	if g := r.known(); g != nil {
		return g.customs
	}
	return nil
}

// Has reports whether f is known to reach any of the effects.
func (c *Catalog) Has(f *classify.Footprint, effects classify.Effects) bool {
	if f.Effects.Has(effects) {
		return true
	}
	g := c.current.Load().known()
	if g == nil || !g.effects.Has(effects) {
		return false
	}
	return slices.ContainsFunc(f.Refs, func(ref classify.Ref) bool {
		r := g.reaches[ref]
		return r != nil && r.Effects.Has(effects)
	})
}

// Unvetted reports whether f should be verified before it runs as well as after, since it calls or writes
// something that is new to this node.
func (c *Catalog) Unvetted(f *classify.Footprint) bool {
	return c.current.Load() == nil ||
		slices.ContainsFunc(f.Refs, func(ref classify.Ref) bool { return ref.Kind() != classify.Use && !c.vetted.has(ref) })
}

// Meet reports whether a statement calls, writes or selects from a name that the database did not have when it was
// read. It reports each name once for each reading, and none that is among the Refs of earlier statements.
func (c *Catalog) Meet(s *classify.Summary, earlier []classify.Ref) (novel bool) {
	g := c.current.Load().known()
	meet := func(ref classify.Ref) {
		if _, known := g.versions[ref]; !known && !g.met.has(ref) && !slices.Contains(earlier, ref) {
			g.met.add(ref)
			novel = true
		}
	}
	if g == nil {
		return false
	}
	for _, ref := range s.Sources {
		meet(ref)
	}
	for _, ref := range s.Refs {
		if ref.Kind() != classify.Use {
			meet(ref.As(classify.Use))
		}
	}
	return novel
}

// Verify compares all that f reaches with the server's catalog, and reads that again if they differ. It
// leaves out what w has covered, and adds the rest to w. An error changes nothing.
func (c *Catalog) Verify(ask Ask, f *classify.Footprint, w *Watch) error {
	w.armed = time.Time{} // these queries read the catalog too
	g := c.current.Load().known()
	refs := g.closure(f, w.covered)
	if !g.matches(ask, f, refs) {
		if err := c.Refresh(ask); err != nil {
			return err
		}
	}
	w.cover(refs)
	for _, ref := range f.Refs {
		if ref.Kind() != classify.Use {
			c.vetted.add(ref)
		}
	}
	return nil
}

// Complete returns the current reading, or a new one if f has reached a definition that was left unread. It fails if
// that still cannot be read.
func (c *Catalog) Complete(ask Ask, f *classify.Footprint, w *Watch) (*Reading, error) {
	r := c.current.Load()
	if !r.known().lacks(f) {
		return r, nil
	}
	w.Trip()
	err := c.replace(ask, nil)
	if r = c.current.Load(); err == nil && r.known().lacks(f) {
		err = wire.Errorf(wire.CodeLockTimeout, "a locked table keeps pgcarpool from reading a definition")
	}
	return r, err
}

// lacks reports whether f has exercised a definition that g has left unread. g may be nil.
func (g *graph) lacks(f *classify.Footprint) bool {
	if g == nil || !g.effects.Has(classify.Unread) {
		return false
	}
	for ref := range exercised(f) {
		if r := g.reaches[ref]; r != nil && r.Effects.Has(classify.Unread) {
			return true
		}
	}
	return false
}

// Refresh compares the versions of all objects, and reads the catalog again if any has changed.
func (c *Catalog) Refresh(ask Ask) error { return c.replace(ask, c.current.Load().known()) }

// replace makes a new reading. It keeps old, which may be nil, if no version has changed.
func (c *Catalog) replace(ask Ask, old *graph) error {
	next := &Reading{began: time.Now()}
	if err := next.read(ask, old); err != nil {
		if e, ok := errors.AsType[*wire.Error](err); ok && e.Class() == "42" {
			return fmt.Errorf("%w: %w", ErrForbidden, err)
		}
		return err
	}
	for {
		last := c.current.Load()
		if last != nil && last.began.After(next.began) || c.current.CompareAndSwap(last, next) {
			return nil
		}
	}
}

// read takes the versions first, so that DDL between the two queries leaves them looking old.
func (r *Reading) read(ask Ask, old *graph) error {
	now, names, err := readVersions(ask, nil)
	if err != nil {
		return err
	}
	r.took = time.Since(r.began)
	if old != nil && maps.Equal(old.versions, now) {
		r.graph = old
		return nil
	}
	rows, err := ask(graphSQL)
	if err != nil {
		return fmt.Errorf("read the catalog: %w", err)
	}
	r.graph, err = newGraph(now, names, rows)
	return err
}
