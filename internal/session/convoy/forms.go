package convoy

import (
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/pgcarpool/pgcarpool/internal/session/convoy/form"
)

const (
	maxFormBytes = 32 << 20 // of all lanes
	formOverhead = 1 << 10
)

// forms are those of one lane.
type forms struct {
	lane *lane
	seen [64]atomic.Uint32 // hashes of keys that have none, since many texts never come again

	mu    sync.RWMutex
	byKey map[string]*form.Form
	bytes int64
}

// find returns a key's form. It returns nil if the key is new, or there is no room.
func (all *forms) find(key []byte) *form.Form {
	all.mu.RLock()
	f := all.byKey[string(key)]
	if all.mu.RUnlock(); f != nil {
		return f
	}
	q, hash := all.lane, xxhash.Sum64(key)
	if all.seen[hash%uint64(len(all.seen))].Swap(uint32(hash>>32)) != uint32(hash>>32) && q.depot.cfg.From > 0 {
		return nil
	}
	if q.depot.formBytes.Load() > maxFormBytes {
		q.depot.forgetForms()
	}
	f = form.New(key, q.dialect)
	f.Lane, f.CopyKey, f.Counts = q.id, fmt.Sprint("\x00", q.id, " ", f.Key), q.depot.counts.of(q.key.login, f)
	all.mu.Lock()
	defer all.mu.Unlock()
	if other := all.byKey[f.Key]; other != nil {
		return other
	} else if all.byKey == nil {
		all.byKey = map[string]*form.Form{}
	}
	size := int64(3*len(key) + formOverhead)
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
