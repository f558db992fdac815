package hint

import (
	"encoding/hex"
	"slices"
	"time"

	"pgcarpool/internal/session/classify"
)

// Reach is all that some statements may leave in a server session, as far as is known.
type Reach struct {
	classify.State
	Sequences []uint32 // those it may draw from; with the Draws effect there may be others

	// Unread is set if a function or relation that it uses has never been looked up.
	Unread bool

	objects   []*object
	done      map[*object]uint16 // a bit for each Kind that has been followed
	missing   []string           // the keys of what has never been looked up, or must be again
	ambiguous []use              // names that the search path must decide
	key       []byte             // room to build one
}

type use struct {
	kind classify.Kind
	name []byte
}

// Path returns the schemas that a session searches before its statements add any. It is rarely called.
type Path func() []string

// Limits past which broader effects stand in.
const (
	MaxSequences = 64
	maxReached   = 2048
)

// Reset empties r and keeps its memory.
func (r *Reach) Reset() {
	r.State.Reset()
	r.Sequences, r.Unread = r.Sequences[:0], false
	r.Rewind()
}

// Rewind forgets which objects r has met, and keeps what they may leave. Widening it again adds what is known by then.
func (r *Reach) Rewind() {
	clear(r.done)
	clear(r.objects)
	r.objects, r.missing, r.ambiguous = r.objects[:0], r.missing[:0], r.ambiguous[:0]
}

// Add widens r to cover other.
func (r *Reach) Add(other *Reach) {
	r.State.Add(&other.State)
	r.addSequences(other.Sequences)
	r.Unread = r.Unread || other.Unread
	for _, o := range other.objects {
		r.mark(o, other.done[o])
	}
	for _, key := range other.missing {
		r.miss(key)
	}
}

// MayDraw reports whether a sequence may have been drawn.
func (r *Reach) MayDraw() bool { return len(r.Sequences) > 0 || r.Effects.Has(classify.Draws) }

// Complete reports whether every name has been looked up since a Moment.
func (r *Reach) Complete(since Moment) bool { return len(r.outdated(since)) == 0 }

// outdated returns the keys that are missing, and then those that have not been verified since a Moment.
func (r *Reach) outdated(since Moment) []string {
	keys := slices.Clip(r.missing)
	for _, o := range r.objects {
		if o.olderThan([scopes]Moment{since, since, since}) != 0 && !slices.Contains(r.missing, o.key) {
			keys = append(keys, o.key)
		}
	}
	return keys
}

// MaxAge bounds how long DDL that leaves no sign, such as that on a type, goes unnoticed.
const MaxAge = Moment(time.Minute)

// Doubted returns the Scope in which r should be verified on a backend. Where the last test has shown DDL more is
// likely, and LateSQL costs twenty times as much.
func (r *Reach) Doubted(signs *Signs, now Moment) Scope {
	doubted, since, parent := signs.last, signs.latest, false
	for i := range since {
		since[i] = max(since[i], now-MaxAge)
	}
	for _, o := range r.objects {
		if doubted, parent = doubted|o.olderThan(since), parent || o.parent; o.unsigned {
			doubted |= Others
		}
	}
	if parent && doubted&Relations != 0 {
		doubted |= Others
	}
	return doubted
}

// Verified notes that the server had r's Version at a Moment.
func (r *Reach) Verified(scope Scope, at Moment) {
	for _, o := range r.objects {
		o.verify(scope, at)
	}
}

// Version returns the sum that the server has for r's Keys while r is up to date.
func (r *Reach) Version(scope Scope) (sum int64) {
	for _, o := range r.objects {
		for i, version := range o.version {
			if scope.has(i) {
				sum += version
			}
		}
	}
	return sum
}

// Keys returns the names of all that r has met, for OutdatedSQL.
func (r *Reach) Keys() string {
	r.key = r.key[:0]
	for _, o := range r.objects {
		r.key = append(append(r.key, o.key...), 2)
	}
	return hex.EncodeToString(r.key[:max(len(r.key)-1, 0)])
}

// FixedByLocks reports whether no DDL can change what r reaches once the statements have locked the relations that they name.
func (r *Reach) FixedByLocks() bool {
	return !r.CallsDefined() && !slices.ContainsFunc(r.objects, func(o *object) bool { return o.unsigned || o.parent })
}

// Size returns how many objects r has met.
func (r *Reach) Size() int { return len(r.objects) }

func (r *Reach) addSequences(oids []uint32) {
	for _, oid := range oids {
		if slices.Contains(r.Sequences, oid) {
			continue
		} else if len(r.Sequences) == MaxSequences {
			r.Effects |= classify.Draws
			return
		}
		r.Sequences = append(r.Sequences, oid)
	}
}

// mark notes that some kinds have been followed, and reports whether any of them is new.
func (r *Reach) mark(o *object, kinds uint16) bool {
	old, met := r.done[o]
	switch {
	case met:
	case len(r.objects) == maxReached:
		r.Effects |= classify.Unknown
		return false
	case r.done == nil:
		r.done = map[*object]uint16{}
		fallthrough
	default:
		r.objects = append(r.objects, o)
	}
	r.done[o] = old | kinds
	return old|kinds != old
}

func (r *Reach) miss(key string) {
	if len(r.missing) == maxReached {
		r.Effects |= classify.Unknown
	} else if !slices.Contains(r.missing, key) {
		r.missing = append(r.missing, key)
	}
}

// ambient is the Key of what no name leads to: event triggers, and casts between built-in types.
var ambient = classify.Key(classify.AppendKey(nil, "", ""))

// Widen adds to r what f reaches.
func (c *Catalog) Widen(f *classify.Footprint, path Path, r *Reach) {
	if c.Blind {
		return
	}
	c.mu.RLock()
	defer c.mu.RUnlock()
	c.follow(f, nil, r)
	if len(r.objects) > 0 {
		c.visit(classify.Use, ambient, r)
	}
	if r.Effects.Has(classify.ChangesSchema | classify.Creates) {
		c.visit(classify.Call, ambient, r)
	}
	for met := -1; len(r.ambiguous) > 0 && met != len(r.objects); {
		met = len(r.objects)
		if r.Effects.Has(classify.AnyPath) {
			r.Effects |= classify.Unknown
		}
		for _, schema := range slices.Concat(path(), r.Schemas) {
			for _, u := range r.ambiguous {
				c.visit(u.kind, classify.AppendKey(nil, []byte(schema), u.name), r)
			}
		}
	}
}

// follow visits what f names. If f is part of an object's definition, that is read again once a name in it has changed
// its meaning: what it stood for may have been renamed, which changes no version of the object's own.
func (c *Catalog) follow(f *classify.Footprint, of *object, r *Reach) {
	r.State.Add(&f.State)
	for kind, key := range f.Refs() {
		if o := c.objects[string(key)]; kind == classify.Use && o != nil && o.effects[classify.Build] != nil {
			kind = classify.Build
		}
		if c.visit(kind, key, r); of != nil && len(key.Schema()) > 0 {
			if named := c.objects[string(key)]; named != nil && named.changed > of.read {
				r.miss(of.key)
			}
		}
	}
}

func (c *Catalog) visit(kind classify.Kind, key classify.Key, r *Reach) {
	o := c.objects[string(key)]
	switch {
	case o == nil:
		r.miss(string(key))
		r.Unread = r.Unread || kind != classify.Use && kind != classify.Field && kind != classify.Declare
		return
	case !r.mark(o, 1<<kind):
		return
	case o.many && kind != classify.Declare:
		r.ambiguous = append(r.ambiguous, use{kind, classify.Key(o.key).Name()})
		return
	}
	if e := o.effects[kind]; e != nil {
		r.addSequences(e.sequences)
		c.follow(&e.Footprint, o, r)
	}
	if kind != classify.Use && o.effects[classify.Use] != nil {
		c.visit(classify.Use, key, r)
	}
}
