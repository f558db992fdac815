package convoy

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
	"github.com/pgcarpool/pgcarpool/internal/session/prepared"
)

const (
	maxFormBytes = 32 << 20 // of all lanes
	formOverhead = 1 << 10
)

// forms are those of one lane.
type forms struct {
	lane *lane
	seen [128]atomic.Uint32 // hashes of keys that have none, since many texts never come again

	mu    sync.RWMutex
	byKey map[string]*form.Form
	bytes int64
}

// find returns the form of a statement, whose key is given. If that is new, or one of too many that differ only in
// their literals, it returns the loose form. That is nil if it is new too.
func (all *forms) find(key *form.Key, st *prepared.Statement) *form.Form {
	if f := all.get(key.Bytes); f != nil {
		return f
	}
	d := all.lane.dialect
	looseKey := key.Loosen(st.SQL, st.Params(), d)
	loose := all.get(looseKey)
	if loose == nil && all.recurs(looseKey) {
		loose = all.put(form.NewLoose(looseKey, st.SQL, st.Params(), d))
	}
	if all.recurs(key.Bytes) && (loose == nil || loose.Spawn()) {
		return all.put(form.New(key.Bytes, d))
	}
	return loose
}

func (all *forms) get(key []byte) *form.Form {
	all.mu.RLock()
	defer all.mu.RUnlock()
	return all.byKey[string(key)]
}

// recurs notes a key, and reports whether it has lately come before.
func (all *forms) recurs(key []byte) bool {
	hash := xxhash.Sum64(key)
	return all.seen[hash%uint64(len(all.seen))].Swap(uint32(hash>>32)) == uint32(hash>>32) || all.lane.takesAll()
}

// put keeps a form, and returns it or its like.
func (all *forms) put(f *form.Form) *form.Form {
	q := all.lane
	if q.depot.formBytes.Load() > maxFormBytes {
		q.depot.forgetForms()
	}
	f.Lane, f.CopyKey, f.Counts = q.id, fmt.Sprint("\x00", q.id, " ", f.Key), q.depot.counts.of(q.key.login, f)
	all.mu.Lock()
	defer all.mu.Unlock()
	if other := all.byKey[f.Key]; other != nil {
		return other
	} else if all.byKey == nil {
		all.byKey = map[string]*form.Form{}
	}
	size := int64(2*len(f.Key) + len(f.SQL) + formOverhead)
	all.byKey[f.Key], all.bytes = f, all.bytes+size
	q.depot.formBytes.Add(size)
	return f
}

func (all *forms) clear() {
	all.mu.Lock()
	defer all.mu.Unlock()
	all.lane.depot.formBytes.Add(-all.bytes)
	all.byKey, all.bytes = nil, 0
}

// forgetForms starts afresh. Those in use soon come back.
func (d *Depot) forgetForms() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, q := range d.lanes {
		q.forms.clear()
	}
}
