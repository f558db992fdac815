package merge

import (
	"errors"
	"hash/maphash"
	"sync/atomic"
	"time"
	"unique"

	"pgcarpool/internal/catalog"
	"pgcarpool/internal/plan"
	"pgcarpool/internal/pool"
	"pgcarpool/internal/sqltext"
)

const (
	// A template is planned again after its lifetime, in the background. That
	// picks up what a flush's check does not see: casts, and the labels of enums.
	lifetime = time.Minute
	// A refusal lasts for firstRefusal, and twice as long each time it is repeated.
	firstRefusal = time.Second
	// A refusal lasts only this long if DDL, which may have removed its cause, has followed it.
	refusalAfterDDL = 100 * time.Millisecond
	// A pause follows an attempt that found the table locked or the database away.
	retryPause    = 10 * time.Millisecond
	maxRetryPause = 100 * time.Millisecond
)

type templateKey struct {
	scope unique.Handle[scope]
	text  string
}

// template is what the engine has decided about a form. The fields below
// decided are set before it is closed, and never change afterwards.
type template struct {
	key        templateKey
	form       form
	engine     *Engine
	cache      *cache                 // that holds it
	heat       *heat                  // shared with its successors
	asked      atomic.Pointer[asking] // set when its planning begins
	spellings  atomic.Int32           // how often it has been added to engine.spellings
	superseded atomic.Bool            // a successor is being planned, or has been
	described  instant                // when its scope last found a shared verdict on it to hold

	decided  chan struct{}
	born     time.Duration
	lifetime time.Duration
	refusal  *plan.Refusal // set if shape is not
	shape    *shape
	*planned
}

// asking says on whose backends a template is planned, and since when.
type asking struct {
	on    unique.Handle[scope]
	since time.Duration
}

// stale reports whether a planned template must not be used.
func (t *template) stale() bool { return t.shape != nil && t.shape.table.stale.Load() }

// expired reports whether a planned template should be planned again.
func (t *template) expired(now time.Duration) bool {
	if t.shape == nil && t.born < t.engine.schemaChanged.load() {
		return now > t.born+refusalAfterDDL
	}
	return now > t.born+t.lifetime
}

// current reports whether a planned template may be used without a look in the cache.
func (t *template) current(now time.Duration) bool {
	return !t.stale() && !t.expired(now)
}

func (t *template) isPlanned() bool { return isClosed(t.decided) }

func isClosed(done <-chan struct{}) bool {
	select {
	case <-done:
		return true
	default:
		return false
	}
}

// lane identifies the table that t writes, as far as that is known. In doubt it
// errs towards two lanes for a table, which costs a backend and holds up nobody.
func (t *template) lane(huge bool) pool.Table {
	type table struct {
		database string
		oid      uint32
		name     sqltext.Name
		scope    unique.Handle[scope]
		huge     bool // see hugeRow
	}
	s := t.key.scope.Value()
	key := table{database: s.login.Database, huge: huge}
	if t.isPlanned() && t.shape != nil {
		key.oid = t.plan.Table.OID
	} else if key.name = targetOf([]byte(t.form.sql), s.dialect); key.name.Schema == "" {
		key.scope = t.key.scope
	}
	return pool.Table(maphash.Comparable(t.engine.spellings.seed, key))
}

// template returns the template under a key, which may not be planned yet.
func (c *cache) template(e *Engine, s unique.Handle[scope], text []byte, makeForm func() form) *template {
	switch t := c.lookUp(s, text); {
	case t == nil:
		return c.replace(nil, c.newTemplate(e, templateKey{s, string(text)}, makeForm(), new(heat)))
	case t.isPlanned() && t.stale():
		return c.replace(t, c.newTemplate(e, t.key, t.form, t.heat))
	default:
		return t
	}
}

func (c *cache) newTemplate(e *Engine, key templateKey, f form, h *heat) *template {
	return &template{key: key, form: f, engine: e, cache: c, heat: h, decided: make(chan struct{})}
}

// isShared reports whether t is a family's, so that its rows go in mixed batches.
func (t *template) isShared() bool { return t.cache == &t.engine.shared }

// study has t planned on a backend of the given scope, unless that has begun and t has not expired.
func (t *template) study(now time.Duration, on unique.Handle[scope]) {
	switch e := t.engine; {
	case !t.isPlanned():
		if t.asked.Load() == nil && t.asked.CompareAndSwap(nil, &asking{on, now}) {
			e.spawn(func() { e.decide(t, firstRefusal) })
		}
	case t.expired(now) && t.superseded.CompareAndSwap(false, true):
		e.spawn(func() {
			fresh := t.cache.newTemplate(e, t.key, t.form, t.heat)
			fresh.asked.Store(&asking{on, now})
			e.decide(fresh, t.nextRefusal())
			t.cache.replace(t, fresh)
		})
	}
}

// nextRefusal returns how long a refusal of t's successor would last. The first is brief, since its cause may be a passing error.
func (t *template) nextRefusal() time.Duration {
	if t.shape != nil {
		return firstRefusal
	}
	return min(max(2*t.lifetime, firstRefusal), lifetime)
}

// decide plans t or refuses it. While the table is locked or the database is away, it keeps
// trying for as long as a client may be waiting.
func (e *Engine) decide(t *template, refusalLasts time.Duration) {
	defer close(t.decided)
	spoilt := 0
	for pause := retryPause; ; pause = min(2*pause, maxRetryPause) {
		t.born = e.now()
		p, err := e.study(e.ctx, t.asked.Load().on.Value(), t.form)
		if err == nil {
			t.shape, t.planned = e.shapeFor(t, p), p
			t.lifetime = lifetime
			if t.isShared() {
				t.cache.addAsDescribed(t)
			}
			return
		}
		if refusal, ok := errors.AsType[*plan.Refusal](err); ok {
			t.refusal, t.lifetime = refusal, refusalLasts
			return
		}
		if errors.Is(err, catalog.ErrChanging) {
			if spoilt++; spoilt == maxStudies {
				t.refusal, t.lifetime = restless, firstRefusal
				return
			}
		}
		lastUse := t.heat.window.load() + heatWindow // at the latest
		if e.ctx.Err() != nil || isFatal(err) || e.now() > lastUse+e.config.ParkTimeout {
			t.refusal = &plan.Refusal{Reason: "the database could not be asked about it"}
			return
		}
		if isLockTimeout(err) {
			e.metrics.rolledBack.Inc()
		}
		time.Sleep(pause)
	}
}
