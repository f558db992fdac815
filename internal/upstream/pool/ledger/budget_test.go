package ledger

import (
	"math/rand/v2"
	"testing"
)

// fill gives one queue of a class all that it may have. Its first lease has the given need.
func (b *budget) fill(c Class, n need) {
	for ; b.admits(c, n); n = another {
		b.take(c)
	}
}

func (b *budget) take(c Class) {
	b.lent += one(c.ofClients() && b.room(another) <= 0)
	b.leased[c]++
}

func (b *budget) total() (n int) {
	for _, leased := range b.leased {
		n += leased
	}
	return n
}

// Whatever one database holds, each reserve is still there, and the sum fits.
func TestBudgetKeepsEveryReserve(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 4; size <= 100; size++ {
		b := budget{size: size, rescues: size%2 == 0}
		for range 2000 {
			class := []Class{Flush, Replay, Waiter, Session}[random.IntN(4)]
			if random.IntN(3) == 0 && b.leased[class] > 0 {
				b.leased[class]--
			} else if b.admits(class, need(random.IntN(int(firstOfUse)+1))) {
				b.leased[class]++
			}
			rest := b
			wants := func(wanted bool, c Class, n need) {
				if wanted && !rest.admits(c, n) {
					t.Fatalf("size %d: leases %v leave %s no place for need %d", size, b.leased, c, n)
				}
				rest.leased[c] += one(wanted)
			}
			wants(true, Lookup, another)
			wants(rest.leased[Flush] == 0, Flush, firstOfUse)
			wants(size >= sizeForBarrier, Barrier, another)
			wants(size >= sizeForSpare, Session, firstOfDatabase)
			wants(size >= sizeForSpare && b.rescues, Session, rescue)
			if rest.total() > size || 2*b.leased[Waiter] > size {
				t.Fatalf("size %d: leases %v", size, rest.leased)
			}
		}
	}
}

func TestSmallestBudgetsServeEveryClassInTurn(t *testing.T) {
	for size := 1; size <= 8; size++ {
		for pins := 0; pins <= 1 && (pins == 0 || size >= 3); pins++ {
			for class := range Classes {
				b := budget{size: size, pinned: pins}
				if b.leased[Session] = pins; !b.admits(class, another) {
					t.Errorf("size %d with %d pins never admits %s", size, pins, class)
				}
			}
		}
	}
}

func TestBlockedRolesLeaveAnotherDatabaseAPlace(t *testing.T) {
	for size := 24; size <= 100; size++ {
		b := budget{size: size}
		if b.fill(Session, firstOfDatabase); !b.admits(Session, firstOfLogin) {
			t.Fatalf("size %d: leases %v shut out another role", size, b.leased)
		}
		for range size {
			b.fill(Session, firstOfLogin)
			b.fill(Waiter, firstOfDatabase)
		}
		if !b.admits(Session, firstOfDatabase) {
			t.Fatalf("size %d: leases %v shut out another database", size, b.leased)
		}
	}
}

func TestBlockedRowsLeaveRoomForAnotherTableAndForPlainWork(t *testing.T) {
	for size := 6; size <= 100; size++ {
		b := budget{size: size}
		if b.fill(Waiter, firstOfUse); b.leased[Waiter] != b.limit(Waiter) || !b.admits(Waiter, firstOfUse) {
			t.Fatalf("size %d: one table has %d, and shuts out another", size, b.leased[Waiter])
		}
		for range size {
			b.fill(Waiter, firstOfUse)
		}
		if !b.admits(Session, another) {
			t.Fatalf("size %d: leases %v shut out plain work", size, b.leased)
		}
	}
}

func TestPinsLeaveASessionAndListenersGetIn(t *testing.T) {
	for size := 4; size <= 100; size++ {
		b := budget{size: size, rescues: size%2 == 0}
		if b.fill(Session, another); b.maxHeld(true) >= b.leased[Session] || !b.admits(Listen, firstOfUse) {
			t.Fatalf("size %d: %d pins, leases %v", size, b.maxHeld(true), b.leased)
		}
	}
}

// All sessions wait for a lock. After each fall of the share, further logins take the spare places.
func TestReservesOutlastEachFallOfTheShare(t *testing.T) {
	b := budget{size: 88, overdraws: true}
	for range 45 {
		b.take(Session)
	}
	for _, share := range []int{44, 29, 22} {
		before := b.places()
		for b.size = share; b.admits(Session, firstOfDatabase); {
			b.take(Session)
		}
		if !b.admits(Flush, another) || b.free() < 0 || b.places() > before+b.lent {
			t.Fatalf("with a share of %d and %d places: %+v", share, b.places(), b)
		}
	}
	for b.leased[Session] > b.lent {
		if b.leased[Session]--; b.admits(Session, another) && b.places() > b.size || b.free() < 0 {
			t.Fatalf("as the leases end: %+v", b)
		}
	}
	if b.places() != 22 {
		t.Errorf("the budget stays at %d", b.places())
	}
}

func TestPinsBeyondAFallenShareLeavePlainWorkPlaces(t *testing.T) {
	b := budget{size: 18, overdraws: true, pinned: 20}
	b.leased[Session] = b.pinned
	if b.fill(Session, another); b.leased[Session] != 23 || b.mayHold(true) {
		t.Errorf("%d places: %+v", b.places(), b)
	}
}
