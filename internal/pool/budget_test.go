package pool

import (
	"math/rand/v2"
	"testing"
)

// Whatever the other classes hold, a class gets its reserve, and the sum fits.
func TestBudgetKeepsEveryReserve(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 1; size <= 100; size++ {
		var b budget
		b.resize(size)
		if size >= 8 && (b.reserve[Flush] != min(size/3, max(4, size/6)) || min(b.reserve[Replay], b.reserve[Lookup], b.reserve[Waiter]) == 0) {
			t.Fatalf("size %d reserves %v", size, b.reserve)
		}
		if size >= 4 && b.maxHeld >= b.limit[Session] {
			t.Fatalf("size %d: %d pins leave no session backend", size, b.maxHeld)
		}
		for range 2000 {
			class := Class(random.IntN(int(Listen))) // a listener may borrow
			if random.IntN(3) == 0 && b.leased[class] > 0 {
				b.leased[class]--
			} else if b.admits(class) {
				b.leased[class]++
			}
			needed, leased := 0, 0
			for c := range classes {
				needed += max(b.charged(c), b.reserve[c])
				leased += b.leased[c]
			}
			if max(needed, leased) > size {
				t.Fatalf("size %d: leases %v do not leave the reserves %v", size, b.leased, b.reserve)
			}
		}
	}
}

func TestLargeAndSmallFlushesCannotShutEachOtherOut(t *testing.T) {
	for size := 4; size <= 100; size++ {
		for _, order := range [][]Class{{Session, Replay, Waiter, Large}, {Large, Session, Replay, Waiter}} {
			var b budget
			b.resize(size)
			for _, class := range order {
				for b.admits(class) {
					b.leased[class]++
				}
			}
			if b.leased[Large]--; b.leased[Large] < 0 || !b.admits(Flush) {
				t.Fatalf("size %d: leases %v after one of the large has ended", size, b.leased)
			}
		}
	}
}

func TestListenersBorrowUntilSessionsEnd(t *testing.T) {
	for size := 8; size <= 100; size++ {
		var b budget
		b.resize(size)
		for _, class := range []Class{Session, Listen} {
			for b.admits(class) {
				b.leased[class]++
			}
		}
		if left := size - b.leased[Session] - b.leased[Listen]; b.leased[Listen] < 2 || left < b.reserve[Flush]+b.reserve[Lookup] {
			t.Fatalf("size %d: leases %v", size, b.leased)
		}
		for !b.admits(Session) {
			b.leased[Session]--
		}
		if b.leased[Session]+b.leased[Listen] >= b.limit[Session] {
			t.Fatalf("size %d: a session is admitted at %v, before the debt is paid", size, b.leased)
		}
	}
}
