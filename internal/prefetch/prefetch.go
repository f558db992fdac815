// Package prefetch has the processor load memory ahead of its use.
//
// Among thousands of clients, a client's memory has left the caches by its next request. A load that must wait for the one before it
// then takes some 200 ns, and one of many that are asked for together takes 10. See journal/prefetching.md.
//
// All here is only a hint. A prefetch neither faults nor counts as a read, so a Span may be stale or another goroutine's.
package prefetch

import (
	"reflect"
	"unsafe"
)

const (
	lineSize = 64
	// usualBytes is how much of a slice is worth it. The processor itself gets ahead of whoever reads on from there.
	usualBytes = 512
)

// Span is some cache lines in a row: the address of the first, plus their number. It keeps nothing alive.
type Span uintptr

func span(at unsafe.Pointer, size uintptr) Span {
	if at == nil || size == 0 {
		return 0
	}
	first := uintptr(at) &^ (lineSize - 1)
	return Span(first | min((uintptr(at)+size-first+lineSize-1)/lineSize, lineSize-1))
}

// Of returns the memory of *p, or of its first 4 KB. p may be nil.
func Of[T any](p *T) Span { return span(unsafe.Pointer(p), unsafe.Sizeof(*p)) }

// Slice returns that of a slice's start, up to its capacity.
func Slice[T any](s []T) Span {
	first := unsafe.SliceData(s)
	return span(unsafe.Pointer(first), min(uintptr(cap(s))*unsafe.Sizeof(*first), usualBytes))
}

// Start returns that of the first fields behind a pointer. Of anything else it is empty.
func Start(pointer any) Span { return ofPointer(reflect.ValueOf(pointer), lineSize) }

// ofPointer returns at most so many bytes.
func ofPointer(v reflect.Value, most uintptr) Span {
	if v.Kind() != reflect.Pointer {
		return 0
	}
	return span(v.UnsafePointer(), min(v.Type().Elem().Size(), most))
}

// Load asks for spans, and does not wait for them.
func Load(spans ...Span) { load(unsafe.SliceData(spans), len(spans)) }

// List holds some spans in place, so that its owner's own span covers them. It drops those for which it has no room.
type List struct {
	n     int
	spans [31]Span
}

// Add appends spans.
func (l *List) Add(spans ...Span) { l.n += copy(l.spans[l.n:], spans) }

// Clear empties the list.
func (l *List) Clear() { l.n = 0 }

// Load asks for its spans.
func (l *List) Load() { Load(l.spans[:l.n]...) }
