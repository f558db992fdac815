package plain

import (
	"cmp"
	"encoding/binary"
	"hash/maphash"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
)

// digest is a hash under two secret seeds. It is too long for two texts to share one.
type digest [2]uint64

var seeds = [2]maphash.Seed{maphash.MakeSeed(), maphash.MakeSeed()}

func digestOf(data []byte) digest {
	return digest{maphash.Bytes(seeds[0], data), maphash.Bytes(seeds[1], data)}
}

// hasher makes a digest of a list of items, and allocates nothing.
type hasher struct {
	buf [512]byte
	n   int
}

// Tags of items, beyond the kinds of token.
const (
	flagsTag byte = 0x80 + iota
	digestTag
	longTag
	nullTag
)

func (h *hasher) add(tag byte, item []byte) {
	if len(item) > 255 {
		h.digest(longTag, digestOf(item))
		item = nil
	}
	if h.n+2+len(item) > len(h.buf) {
		so := h.sum()
		h.n = 0
		h.digest(digestTag, so)
	}
	h.buf[h.n], h.buf[h.n+1] = tag, byte(len(item))
	h.n += 2 + copy(h.buf[h.n+2:], item)
}

func (h *hasher) digest(tag byte, d digest) {
	var item [16]byte
	binary.LittleEndian.PutUint64(item[:], d[0])
	binary.LittleEndian.PutUint64(item[8:], d[1])
	h.add(tag, item[:])
}

func (h *hasher) flags(flags ...bool) {
	bits := [1]byte{1}
	for _, set := range flags {
		if bits[0] <<= 1; set {
			bits[0] |= 1
		}
	}
	h.add(flagsTag, bits[:])
}

func (h *hasher) sum() digest { return digestOf(h.buf[:h.n]) }

// cache finds a verdict by a statement's shape, and then by the inputs that its proof asked for. It takes no lock.
// Each key has two slots, and a new entry pushes out the older.
type cache struct {
	entries [cacheSlots]atomic.Pointer[entry]
	weight  atomic.Int64 // of all that it has been given, in bytes
}

// shared is the one cache of all Provers, so that its limits hold for any number of databases.
var shared atomic.Pointer[cache]

var weightLimit = sync.OnceValue(func() int64 { return min(maxWeight, debug.SetMemoryLimit(-1)/8) })

func sharedCache() *cache {
	if c := shared.Load(); c == nil || c.weight.Load() > weightLimit() {
		shared.CompareAndSwap(c, new(cache))
	}
	return shared.Load()
}

// generations numbers those of all Provers.
var generations atomic.Uint64

// Limits of a cache. Past the second it is replaced, and a verdict that depends on more inputs than the third is not kept.
const (
	cacheSlots = 1 << 14
	maxWeight  = 64 << 20
	maxInputs  = 256
)

// entry has a verdict, or else the inputs whose values lead to the next entry.
type entry struct {
	key     digest
	verdict *Verdict
	inputs  []input // sorted
}

func (c *cache) slots(key digest) []atomic.Pointer[entry] {
	return c.entries[key[0]%cacheSlots&^1:][:2]
}

func (c *cache) get(key digest) *entry {
	slots := c.slots(key)
	for i := range slots {
		if e := slots[i].Load(); e != nil && e.key == key {
			return e
		}
	}
	return nil
}

func (c *cache) put(e *entry) {
	slots := c.slots(e.key)
	if old := slots[0].Swap(e); old != nil && old.key != e.key {
		slots[1].Store(old)
	}
}

// request is a statement about to run.
type request struct {
	*Statement
	params [][]byte
	path   Path
}

// first returns the key of the request's first entry. Another generation's entries, and so another database's, are never found.
func (r request) first(generation uint64) digest {
	return digest{r.shape[0] + 2*generation, r.shape[1]}
}

// next returns the key that follows from the values of some inputs.
func (r request) next(key digest, inputs []input) digest {
	var h hasher
	h.digest(digestTag, key)
	c := newCursor(r.sql, r.dialect)
	for _, in := range inputs {
		h.digest(byte(in.kind), digest{uint64(in.n)})
		switch {
		case in.kind == literalInput:
			for !c.done() && (c.literals < in.n || !isLiteral(c.tok)) {
				c.advance()
			}
			h.add(0, c.text())
		case in.kind == pathInput && r.path != nil:
			for _, schema := range r.path() {
				h.add(0, []byte(schema))
			}
		case in.kind == pathInput || in.n >= len(r.params):
			h.flags()
		case r.params[in.n] == nil:
			h.add(nullTag, nil)
		default:
			h.add(0, r.params[in.n])
		}
	}
	return h.sum()
}

func (c *cache) find(r request, generation uint64) *Verdict {
	for key := r.first(generation); ; {
		switch e := c.get(key); {
		case e == nil:
			return nil
		case e.verdict != nil:
			return e.verdict
		default:
			key = r.next(key, e.inputs)
		}
	}
}

// keep stores a verdict behind all the inputs that it has asked for.
func (c *cache) keep(r request, v *Verdict, asked []input) {
	slices.SortFunc(asked, func(a, b input) int { return cmp.Or(cmp.Compare(a.kind, b.kind), cmp.Compare(a.n, b.n)) })
	c.weight.Add(int64(v.Weight()))
	key := r.first(v.generation)
	for asked = slices.Compact(asked); ; {
		e := c.get(key)
		if e == nil || e.verdict != nil {
			if len(asked) == 0 {
				c.put(&entry{key: key, verdict: v})
				return
			}
			e = &entry{key: key, inputs: slices.Clone(asked)}
			c.put(e)
		}
		asked = slices.DeleteFunc(asked, func(in input) bool { return slices.Contains(e.inputs, in) })
		key = r.next(key, e.inputs)
	}
}

// Weight estimates the bytes that only v keeps alive.
func (v *Verdict) Weight() int {
	weight := 1024 + 8*(len(v.objects)+len(v.Sequences)) + 64*(len(v.claim.schemas)+len(v.Settings)+len(v.Locals)+len(v.Schemas))
	for f := v.claim.facts; f != nil; f = f.defines {
		weight += 256 * len(f.keys)
		for _, c := range f.calls {
			for _, arg := range c.args {
				weight += 128 + v.claim.valueOf(arg).size()
			}
		}
	}
	return weight
}
