// Package prefetch gets memory into the processor's cache ahead of its use.
//
// Among thousands of clients, a client's memory has left the caches by its next request. A load that must wait for the one before it
// then takes some 200 ns, and one of many independent loads takes about 20. See journal/prefetching.md.
package prefetch

import "unsafe"

const (
	lineSize = 64
	// usualBytes is how much of a slice is worth it. The processor itself gets ahead of whoever reads on from there.
	usualBytes = 512
)

// Span is a part of one allocation, which it keeps alive. The zero Span is empty.
type Span struct {
	start unsafe.Pointer
	size  uintptr
}

// Of returns the memory of *p. p may be nil.
func Of[T any](p *T) Span {
	if p == nil {
		return Span{}
	}
	return Span{unsafe.Pointer(p), unsafe.Sizeof(*p)}
}

// Slice returns that of a slice's start, up to its capacity.
func Slice[T any](s []T) Span {
	first := unsafe.SliceData(s)
	return Span{unsafe.Pointer(first), min(uintptr(cap(s))*unsafe.Sizeof(*first), usualBytes)}
}

// Load reads a byte of each cache line of some spans. Its result means nothing, and only keeps the compiler from dropping the reads.
// So another goroutine may be writing that memory.
//
//go:noinline
//go:norace
func Load(spans ...Span) (sum byte) {
	for _, s := range spans {
		at := uintptr(0)
		for ; at+3*lineSize < s.size; at += 4 * lineSize { // the fewer instructions lie between loads, the more are under way
			p := (*[3*lineSize + 1]byte)(unsafe.Add(s.start, at))
			sum += p[0] + p[lineSize] + p[2*lineSize] + p[3*lineSize]
		}
		for ; at < s.size; at += lineSize {
			sum += *(*byte)(unsafe.Add(s.start, at))
		}
	}
	return sum
}

// List holds some spans in place, so that its owner's own span covers them. It drops those for which it has no room.
type List struct {
	n     int
	spans [22]Span
}

// Add appends spans.
func (l *List) Add(spans ...Span) { l.n += copy(l.spans[l.n:], spans) }

// Clear empties the list.
func (l *List) Clear() {
	clear(l.spans[:l.n])
	l.n = 0
}

// Load is that of its spans.
func (l *List) Load() { Load(l.spans[:l.n]...) }
