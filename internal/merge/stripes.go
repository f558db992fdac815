package merge

import (
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/batch"
)

// hotKeysLast is how long a queue has one flight at a time after it has seen a hot key.
const hotKeysLast = time.Second

func (t *traffic) isHot(now time.Duration) bool { return now < t.hotTill.load() }

// stripe returns the keys that a queue of this part may have.
func (p part) stripe() batch.Stripe { return batch.Stripe(max(p, firstStripe) - firstStripe) }

// watchKeys looks at a batch that has just been taken, and not at its outcome: flushes that fight over keys may never
// commit, and are cut too small to hold a key twice. The caller holds q.mu.
func (q *queue) watchKeys(entries []batch.Entry[*row], now time.Duration) {
	if q.key.table == 0 || q.key.part == largeRows || q.key.part == retries || q.key.part == inLine || q.key.part == solo {
		return
	}
	var noted *table
	crowd := q.rows.Crowd()
	for _, e := range entries {
		r := e.Row.locker()
		switch code := r.shape.Plan.Code; {
		case r.suspect:
			continue
		case code != nil && code.Turn != 0 && !q.key.units: // which take turns anyway
		case !r.shape.locksRows() || r.ownLockKey() == 0 || !q.isHot(r.ownLockKey(), crowd, now):
			continue
		}
		if t := r.shape.table; t != noted {
			noted, q.serialTill = t, max(q.serialTill, now+hotKeysLast)
			if t.hotTill.store(now + hotKeysLast); !q.key.units {
				t.stripes.Note(q.key.part.stripe(), divisible(entries, crowd), now)
			}
		}
	}
}

func (q *queue) isHot(key uint64, crowd int, now time.Duration) bool {
	if q.keys == nil {
		q.keys = new(batch.HotKeys)
	}
	times := q.keys.Add(key, crowd)
	if times > 1 {
		q.overlapTill = now + hotKeysLast
	}
	return times == batch.Hot
}

// divisible returns a crowd, or none if all of a batch has one key. Dividing would only give that a second flush in line.
func divisible(entries []batch.Entry[*row], crowd int) int {
	key := entries[0].Row.lockKey()
	if key != 0 && len(entries) >= batch.Hot && !slices.ContainsFunc(entries, func(e batch.Entry[*row]) bool { return e.Row.lockKey() != key }) {
		return 0
	}
	return crowd
}
