// Package hint widens a statement's footprint by what the database runs on its behalf: the bodies of functions,
// triggers, defaults, views and policies.
//
// It only decides what is read back for the statement's own client. Every lease ends in a scrub whatever the hint
// says, so a hint that is wrong or old lets nothing reach another client.
//
// Objects are looked up by name when a statement first names them, and shared among a database's backends. Only the
// survey reads whole catalogs, and no query takes a lock on a table of the user's.
package hint

import (
	"encoding/hex"
	"errors"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"pgcarpool/internal/session/classify"
	"pgcarpool/internal/upstream/backend"
)

// Moment orders look-ups and DDL. Zero is before all others.
type Moment time.Duration

var epoch = time.Now()

// Now returns the present Moment.
func Now() Moment { return Moment(time.Since(epoch)) }

// Catalog is what is known of one database. It is safe for concurrent use, and its zero value knows nothing.
type Catalog struct {
	Blind bool // every name is taken to stand for nothing; tests set this to show that no client's safety rests on the hint

	changed atomic.Int64 // the Moment of the last DDL through this node

	recoveries atomic.Uint64 // of the server, when the objects were read

	surveyed sync.Map // the latest survey for each answer to rightsSQL
	declared atomic.Pointer[declarations]

	mu      sync.RWMutex
	objects map[string]*object // by classify.Key
	customs classify.State     // its Guesses are the custom settings that any object makes or reads

	showing sync.Mutex
	shown   classify.State // its Guesses are those that clients' statements read
}

// maxObjects bounds a Catalog, which starts afresh when it is full. Most entries say that a word names nothing.
const maxObjects = 200_000

// object is all that has one name, in one schema or in any. Only verified changes.
type object struct {
	key           string
	version       [scopes]int64
	verified      [scopes]atomic.Int64 // Moments at which the server had those versions
	changed, read Moment               // when they were first seen, and when its definitions were last read

	many     bool // so many schemas have the name that the search path must decide
	parent   bool // it has partitions or children
	unsigned bool // DDL on it leaves no sign, so it is verified at each use
	effects  [classify.Kinds]*effect
}

func (o *object) verify(scope Scope, at Moment) {
	for i := range scopes {
		if scope.has(i) {
			o.verified[i].Store(int64(at))
		}
	}
}

// olderThan returns the Scope in which o has not been verified since the given Moments.
func (o *object) olderThan(since [scopes]Moment) (old Scope) {
	for i := range scopes {
		if Moment(o.verified[i].Load()) < since[i] {
			old |= 1 << i
		}
	}
	return old
}

// effect is what follows from doing one kind of thing with an object.
type effect struct {
	classify.Footprint
	sequences []uint32
}

// Changed notes that DDL may have committed through this node.
func (c *Catalog) Changed() { c.changed.Store(int64(Now())) }

// Recovered takes a backend's count of the server's recoveries, and forgets all that was read before the last.
func (c *Catalog) Recovered(times uint64) {
	if c.recoveries.Load() >= times {
		return
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recoveries.Load() < times {
		c.objects = nil
		c.surveyed.Clear()
		c.declared.Store(nil)
		c.recoveries.Store(times)
	}
}

// LastChange returns the Moment of the last call of Changed.
func (c *Catalog) LastChange() Moment { return Moment(c.changed.Load()) }

// Ask runs the statements of Shield and then sql, in a transaction of their own, and returns the rows.
type Ask func(sql string, args ...string) ([][]string, error)

// Shield returns statements that guard a transaction from the settings of the client whose backend it borrows.
func Shield() []string { return []string{backend.Undeferred, "SELECT WHERE " + ShieldSQL} }

// ShieldSQL is the part of Shield that may come after a transaction's first query, as a condition that is always false.
const ShieldSQL = `pg_catalog.concat(pg_catalog.set_config('statement_timeout', '0', true),
pg_catalog.set_config('lock_timeout', '1s', true), ` + backend.UntimedSQL + `, ` + neutralSQL + `,
pg_catalog.set_config('plan_cache_mode', 'force_generic_plan', true)) IS NULL`

const neutralSQL = `pg_catalog.set_config('search_path', 'pg_catalog, pg_temp', true), pg_catalog.set_config('jit', 'off', true),
pg_catalog.set_config('enable_seqscan', 'off', true), pg_catalog.set_config('enable_indexscan', 'on', true),
pg_catalog.set_config('enable_nestloop', 'on', true)`

// maxRounds bounds how deep one Refresh follows definitions that name others.
const maxRounds = 16

// Refresh brings up to date all that f reaches and that was last verified before a given Moment.
func (c *Catalog) Refresh(ask Ask, f *classify.Footprint, path Path, before Moment) error {
	r := new(Reach)
	for range maxRounds {
		r.Reset()
		c.Widen(f, path, r)
		keys := r.outdated(before)
		if len(keys) == 0 {
			break
		}
		if err := c.load(ask, keys, len(r.missing)); err != nil {
			return err
		}
	}
	return nil
}

var errShape = errors.New("unexpected answer to a look-up in the catalog")

// load reads the definitions of the first few keys, and of any other whose version has changed. It reads the versions
// first, so that DDL between the two queries leaves an object looking old.
func (c *Catalog) load(ask Ask, keys []string, few int) error {
	began, recoveries := Now(), c.recoveries.Load()
	rows, err := ask(versionsSQL, encodeKeys(keys))
	if err != nil {
		return err
	} else if len(rows) != len(keys) {
		return errShape
	}
	var fresh, defined []*object
	var definedKeys []string
	for i, key := range keys {
		o := &object{key: key, changed: began, read: began}
		for scope := range min(scopes, len(rows[i])) {
			if o.version[scope], err = strconv.ParseInt(rows[i][scope], 10, 64); err != nil {
				return err
			}
		}
		if old := c.find(key); old != nil && old.version == o.version {
			if o.changed = old.changed; i >= few {
				old.verify(All, began)
				continue
			}
		}
		o.verify(All, began)
		if fresh = append(fresh, o); o.version != [scopes]int64{} {
			defined, definedKeys = append(defined, o), append(definedKeys, key)
		}
	}
	if len(defined) > 0 {
		if rows, err = ask(definitionsSQL, encodeKeys(definedKeys)); err == nil {
			err = define(defined, rows)
		}
	}
	if err == nil {
		c.store(fresh, recoveries)
	}
	return err
}

// encodeKeys gives a list that means the same in every client's encoding.
func encodeKeys(keys []string) string { return hex.EncodeToString([]byte(strings.Join(keys, "\x02"))) }

func (c *Catalog) find(key string) *object {
	c.mu.RLock()
	defer c.mu.RUnlock()
	return c.objects[key]
}

func (c *Catalog) store(objects []*object, recoveries uint64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if recoveries != c.recoveries.Load() {
		return
	}
	if c.objects == nil || len(c.objects) > maxObjects {
		c.objects = map[string]*object{}
	}
	for _, o := range objects {
		c.objects[o.key] = o
		for _, e := range o.effects {
			if e != nil {
				c.customs.Guess([]byte(strings.Join(e.Customs(), " ")))
			}
		}
	}
}
