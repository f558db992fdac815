package prefetch

import (
	"crypto/tls"
	"crypto/x509"
	"net/http/httptest"
	"slices"
	"testing"
	"unsafe"
)

func TestSpanHasJustTheLinesOfItsMemory(t *testing.T) {
	memory := make([]byte, 8<<10)
	for from := range 2 * lineSize {
		for _, size := range []int{1, lineSize - 1, lineSize, lineSize + 1, usualBytes, 5000} {
			s := Slice(memory[from : from : from+size])
			first, last := uintptr(unsafe.Pointer(&memory[from])), uintptr(unsafe.Pointer(&memory[from+min(size, usualBytes)-1]))
			if at, lines := uintptr(s)/lineSize, uintptr(s)%lineSize; at != first/lineSize || at+lines-1 != last/lineSize {
				t.Fatalf("%d bytes at %x have the span %x", size, first, s)
			}
		}
	}
	if s := Of(new([1 << 20]byte)); s%lineSize != lineSize-1 {
		t.Errorf("a large value has the span %x", s)
	}
}

func TestAnySpanMayBeLoaded(t *testing.T) {
	var l List
	for range len(l.spans) {
		l.Add(Of[int](nil), Slice[int](nil), Start(1), 1, ^Span(0))
	}
	Load()
	if l.Load(); l.n != len(l.spans) {
		t.Errorf("a full list has %d spans", l.n)
	}
}

// If this fails under a new version of Go, only speed is lost.
func TestAllMemoryOfTLSIsFound(t *testing.T) {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	roots := x509.NewCertPool()
	roots.AddCert(server.Certificate())
	for _, version := range []uint16{tls.VersionTLS12, tls.VersionTLS13} {
		conn, err := tls.Dial("tcp", server.Listener.Addr().String(), &tls.Config{RootCAs: roots, MaxVersion: version})
		if err != nil {
			t.Fatal(err)
		}
		if found := OfTLS(conn); slices.Contains(slices.Concat(found.Both[:], found.Read[:], found.Write[:]), 0) {
			t.Errorf("%s has the spans %x", tls.VersionName(version), found)
		}
		conn.Close()
	}
}
