package merge

import (
	"errors"
	"hash/maphash"
	"slices"
	"sync"
	"sync/atomic"
	"time"
	"unique"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
	"github.com/pgcarpool/pgcarpool/internal/merge/flush"
	"github.com/pgcarpool/pgcarpool/internal/merge/plan"
	"github.com/pgcarpool/pgcarpool/internal/pg/sqltext"
	"github.com/pgcarpool/pgcarpool/internal/upstream/pool"
	"github.com/pgcarpool/pgcarpool/internal/upstream/primary"
)

const (
	// A form is studied again after its verdict's lifetime, in the background. That
	// picks up what a flush's check need not see, such as new labels of enums.
	lifetime = time.Minute
	// A refusal lasts for firstRefusal, and twice as long each time it is repeated.
	firstRefusal = time.Second
	// A refusal lasts only this long if DDL, which may have removed its cause, has followed it.
	refusalAfterDDL = 100 * time.Millisecond
	// A study that has failed for a passing reason is not begun again for this long.
	failedStudyLasts = 250 * time.Millisecond
	// A pause follows an attempt that found the database away.
	retryPause    = 10 * time.Millisecond
	maxRetryPause = 100 * time.Millisecond
	// A single change of a table undoes one study. After this many, its rows run alone for a while.
	maxUndoneStudies = 3
)

type templateKey struct {
	scope unique.Handle[scope]
	text  string
}

// template is a form in one scope, with the engine's latest verdict on it.
type template struct {
	key     templateKey
	form    form
	family  *family
	verdict atomic.Pointer[verdict]

	pathless      *template                // the same form in the scope without search_path, if this one has any; see path.go
	paths         atomic.Int32             // how many templates have this one as that
	tenants       atomic.Pointer[template] // the same, with the first schema of this one's path; it is made when needed
	pathBoundTill instant                  // of a pathless one: until then, no further tenant's is made

	solo soloist

	used      instant      // roughly
	uses      atomic.Int32 // without a verdict of its own
	spellings atomic.Int32 // how often it has been added to engine.spellings

	planWeight int // of its last plan; guarded by cache.mu

	mu         sync.Mutex
	study      *study // under way
	failedTill time.Duration
}

// verdict is what a study has found. It never changes.
type verdict struct {
	born, lifetime time.Duration
	refusal        *plan.Refusal // if this is not set, the rest is

	*planned
	form     *flush.Form
	shape    *shape
	reply    *replySize
	borrowed bool // from another role; see family
}

// study is the work on a template's next verdict.
type study struct {
	done chan struct{}
	// asked is when it began or last asked the server. It is zero while it has no backend, when no row could run alone either.
	asked      instant
	inLine     atomic.Bool
	wanted     atomic.Int32 // by so many rows
	partitions int          // of its table, once it has a plan
	locked     bool         // it has given up, since its table is locked. This is set before done is closed.
	obstacle   obstacle     // of its rows, if so
}

// usable reports whether rows may still go by v. A plan that works stays until its table changes.
func (v *verdict) usable() bool { return v != nil && (v.shape == nil || !v.shape.table.stale.Load()) }

// outdatedAt returns the time from which the catalog's answers may serve v's successor.
func (v *verdict) outdatedAt(e *Engine) time.Duration {
	switch changed := e.schemaChanged.load(); {
	case v == nil:
		return changed
	case v.usable():
		return max(changed, v.born+v.lifetime)
	}
	return v.shape.table.staleAt.load()
}

// learnt returns since when the node has had the types of a description that a study has found just now.
func (v *verdict) learnt(found *Description, now primary.Moment) primary.Moment {
	if v != nil && v.planned != nil && slices.Equal(v.description.Params, found.Params) && slices.Equal(v.description.Fields, found.Fields) {
		return v.description.Learnt
	}
	return now
}

// expired reports whether the form should be studied again.
func (v *verdict) expired(e *Engine, now time.Duration) bool {
	if v.shape == nil && v.born < e.schemaChanged.load() {
		return now > v.born+refusalAfterDDL
	}
	return now > v.born+v.lifetime || now > v.born+firstRefusal/4 && v.lacksPadding()
}

// touch records a use, seldom enough to cost nothing.
func (t *template) touch(now time.Duration) {
	if now > t.used.load()+time.Second/4 {
		t.used.store(now)
	}
}

// lane identifies the table that t writes, as far as that is known. In doubt it
// errs towards two lanes for a table, which costs a backend and holds up nobody.
func (t *template) lane(seed maphash.Seed, huge bool) pool.Table {
	s := t.key.scope.Value()
	key := laneKey{database: s.login.Database, huge: huge}
	if v := t.verdict.Load(); v != nil && v.shape != nil {
		key.oid = v.plan.Table.OID
	} else if key.name = t.form.table; key.name.Schema == "" {
		key.scope = t.key.scope
	}
	return key.hash(seed)
}

type laneKey struct {
	database string
	oid      uint32
	name     sqltext.Name
	scope    unique.Handle[scope]
	huge     bool // see hugeRow
}

func (k laneKey) hash(seed maphash.Seed) pool.Table { return pool.Table(maphash.Comparable(seed, k)) }

func (t *template) studying() *study {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.study
}

// startStudy returns the study of t that is under way, or begins one. It returns nil if it is not the time for that.
func (e *Engine) startStudy(t *template, now time.Duration) *study {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.study != nil || now < t.failedTill {
		return t.study
	}
	s := &study{done: make(chan struct{})}
	s.asked.store(now)
	t.study = s
	e.studies.pending.Add(1)
	e.spawn(func() {
		defer e.studies.pending.Add(-1)
		v := e.decide(t, s)
		t.mu.Lock()
		defer t.mu.Unlock()
		switch t.study = nil; {
		case v != nil:
			if t.verdict.Store(v); v.shape != nil {
				t.family.lender.Store(v)
			}
		case !s.locked, t.verdict.Load().usable():
			t.failedTill = e.now() + failedStudyLasts
		}
		close(s.done)
	})
	return s
}

// decide returns a verdict on t, or nil if there is none to be had just now. While the database
// is away, it keeps trying for as long as a client may be waiting.
func (e *Engine) decide(t *template, s *study) *verdict {
	undone := 0
	for pause := retryPause; ; pause = min(2*pause, maxRetryPause) {
		v, asked := &verdict{born: e.now(), lifetime: lifetime}, false
		var read primary.Moment
		err := e.studies.run(e, t, s, func(b *flush.Backend) (err error) {
			asked = true
			defer func() { read = e.pool.ReadIn(b.Run()) }()
			old, since := t.verdict.Load(), batch.Never
			if pause == retryPause {
				since = old.outdatedAt(e)
			}
			err = e.replan(b, t, v, old, since)
			if v.planned != nil {
				s.partitions = len(v.plan.Table.Members) - 1
			}
			return err
		})
		if refusal, ok := errors.AsType[*plan.Refusal](err); ok {
			v.refusal, v.lifetime = refusal, firstRefusal
			if old := t.verdict.Load(); old != nil && old.refusal != nil {
				v.lifetime = min(2*old.lifetime, lifetime)
			}
			return v
		}
		if _, sure := errors.AsType[parseLocked](err); sure {
			s.obstacle = tableLock
		}
		switch s.locked = isLockTimeout(err); {
		case err == nil:
			if e.cache.complete(e, t, v); v.shape.table.NoteStudy(read, e.pool.Lineage()) {
				return v
			} // or its server has been lost meanwhile
		case s.locked, e.ctx.Err() != nil, isFatal(err), e.now() > t.used.load()+time.Second+e.config.ParkTimeout, t.verdict.Load().usable():
			return nil
		case errors.Is(err, catalog.ErrChanging), asked:
			if undone++; undone == maxUndoneStudies {
				return nil
			}
		}
		time.Sleep(pause)
	}
}

// replan gives v the plan of t, by its old verdict if that can be renewed.
func (e *Engine) replan(b *flush.Backend, t *template, v, old *verdict, since time.Duration) (err error) {
	in := t.key.scope.Value()
	if v.planned, err = e.renew(b, in, old, since); v.planned != nil {
		v.born = old.born
	} else if err == nil {
		if v.planned, err = e.study(b, in, t.form, since); v.planned != nil {
			v.description.Learnt = old.learnt(v.description, e.pool.Now())
		}
	}
	return err
}
