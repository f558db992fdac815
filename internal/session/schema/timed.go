package schema

import (
	"sync"

	"github.com/pgcarpool/pgcarpool/internal/catalog"
	"github.com/pgcarpool/pgcarpool/internal/plain"
)

// timedKeys is the last answer to catalog.HasTimedKey.
type timedKeys struct {
	mu    sync.Mutex // held while it is asked, since all that one stall has held ask together
	asked plain.Moment
	has   bool
	err   error
}

// HasTimedKey is catalog.HasTimedKey, by an answer that is no older than a moment.
func (d *Database) HasTimedKey(ask catalog.Ask, since plain.Moment) (bool, error) {
	k := &d.timedKeys
	k.mu.Lock()
	defer k.mu.Unlock()
	if now := plain.Now(); k.asked == 0 || k.asked < since || IsDenial(k.err) { // a denial is of one role
		k.asked = now
		k.has, k.err = catalog.HasTimedKey(ask)
	}
	return k.has, k.err
}
