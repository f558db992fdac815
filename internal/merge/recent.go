package merge

import (
	"hash/maphash"
	"math/bits"
	"slices"
	"sync"
	"time"

	"pgcarpool/internal/flush"
	"pgcarpool/internal/plan"
)

// Most duplicates are retries, and follow their originals closely. While that is so for a shape, the node's
// memory of the keys that it has stored takes the place of the server's guards, which search an index for
// every row. Like any guard it only picks rows to replay, so it may be wrong in either direction:
//
//   - It misses a key that is old or came through another node. The flush then aborts.
//   - It still has a key that was deleted. Only the server can tell, so one flight in auditEvery asks it,
//     and so does any in which more than one row in fewRepeats seems a duplicate.
//
// After either, the shape goes back to the server's guards for a time, which doubles while errors keep coming.
const (
	auditEvery = 32
	fewRepeats = 8
	// A smaller batch saves too little to risk an abort.
	minRecallRows = 32

	minDoubt = 250 * time.Millisecond // long enough for an empty memory to learn what clients may retry
	maxDoubt = 32 * time.Second

	duplicateGuards = plan.GuardKeys | plan.GuardUnique
)

// keyMemory holds the hashes of about the last half million keys stored, in 4 MB.
type keyMemory struct {
	mu      sync.Mutex
	buckets [1 << 17][8]uint32 // each has its newest first
}

// place returns the bucket for a hash, and the mark that stands for it there, which is never zero.
func (m *keyMemory) place(hash uint64) (bucket []uint32, mark uint32) {
	return m.buckets[hash%uint64(len(m.buckets))][:], uint32(hash>>32) | 1
}

func (m *keyMemory) has(hash uint64) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Contains(m.place(hash))
}

// add reports whether the hash was there already.
func (m *keyMemory) add(hash uint64) (had bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	bucket, mark := m.place(hash)
	had = slices.Contains(bucket, mark)
	copy(bucket[1:], bucket)
	bucket[0] = mark
	return had
}

var keySeed = maphash.MakeSeed()

// recall is one shape's use of the keyMemory. It is safe for concurrent use.
type recall struct {
	memory *keyMemory
	keys   [][]int // the slots of each unique key
	table  uint64  // a hash that all of the table's shapes share

	mu          sync.Mutex // guards the rest
	flights     int
	doubt       time.Duration // how long the latest lasted
	doubtedTill time.Duration
}

func (c *recall) init(memory *keyMemory, database string, p *plan.Plan) {
	c.memory, c.keys, c.table = memory, p.UniqueKeys, maphash.String(keySeed, database)+uint64(p.Table.OID)<<32
}

// standIn returns a flight's guards, with GuardRecent for those against duplicates if the memory is trusted.
func (c *recall) standIn(guards plan.Guards, rows []*row, now time.Duration) plan.Guards {
	if guards&duplicateGuards == 0 || len(c.keys) == 0 || len(rows) < minRecallRows || !c.trusted(now) {
		return guards
	}
	repeats := 0
	for _, r := range rows {
		if c.repeats(&r.Row) {
			repeats++
		}
	}
	if repeats*fewRepeats > len(rows) {
		return guards
	}
	return guards&^duplicateGuards | plan.GuardRecent
}

// trusted counts a flight, and reports whether it may rely on the memory.
func (c *recall) trusted(now time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.flights++
	return now >= c.doubtedTill && c.flights%auditEvery != 0
}

// distrust notes that the memory was wrong.
func (c *recall) distrust(now time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if now < c.doubtedTill {
		return
	}
	// A doubt lasts twice as long as the last, less the time for which the memory has since been right.
	c.doubt = min(max(2*c.doubt-(now-c.doubtedTill), minDoubt), maxDoubt)
	c.doubtedTill = now + c.doubt
}

// repeats reports whether the row seems to have the key of a stored one.
func (c *recall) repeats(r *flush.Row) bool {
	for i := range c.keys {
		if hash, ok := c.hash(r, i); ok && c.memory.has(hash) {
			return true
		}
	}
	return false
}

// learn records the keys that a committed flush has stored, while the shape has duplicates.
func (c *recall) learn(job *flush.Job, now time.Duration) {
	if job.Guards&(duplicateGuards|plan.GuardRecent) == 0 {
		return
	}
	reused := false
	for _, r := range job.Rows {
		for i := range c.keys {
			if hash, ok := c.hash(r, i); ok && r.Fate == flush.Stored && c.memory.add(hash) {
				reused = true
			}
		}
	}
	if reused {
		c.distrust(now)
	}
}

// hash returns the hash of one of a row's keys, or false if that has a NULL and so equals no other.
func (c *recall) hash(r *flush.Row, key int) (uint64, bool) {
	const odd = 0x9e3779b97f4a7c15
	hash := c.table + uint64(key)
	for _, slot := range c.keys[key] {
		cell := r.Cells[slot].Bytes
		if cell == nil {
			return 0, false
		}
		high, low := bits.Mul64(hash^maphash.Bytes(keySeed, cell), odd)
		hash = high ^ low
	}
	return hash, true
}
