package pool

import (
	"math/rand/v2"
	"testing"
)

// fill gives one queue of a class all that it may have.
func (b *budget) fill(c Class) {
	for first := true; b.admits(c, first); first = false {
		b.leased[c]++
	}
}

func (b *budget) total() (n int) {
	for _, leased := range b.leased {
		n += leased
	}
	return n
}

// Whatever the others hold, a look-up, a session and a flush each get a place, and the sum fits.
func TestBudgetKeepsEveryReserve(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for size := 4; size <= 100; size++ {
		b := budget{size: size}
		for range 2000 {
			b.flushes, b.logins = 1+random.IntN(size), random.IntN(size)
			class := []Class{Flush, Replay, Waiter, Session}[random.IntN(4)] // the others may borrow
			if random.IntN(3) == 0 && b.leased[class] > 0 {
				b.leased[class]--
			} else if b.admits(class, b.leased[class] == 0 || random.IntN(2) == 0) {
				b.leased[class]++
			}
			rest := b
			for _, c := range []Class{Lookup, Session, Flush} {
				if rest.leased[c] == 0 && !rest.admits(c, true) {
					t.Fatalf("size %d: leases %v leave %s no place", size, b.leased, c)
				}
				rest.leased[c] = max(rest.leased[c], 1)
			}
			if rest.total() > size {
				t.Fatalf("size %d: leases %v", size, rest.leased)
			}
		}
	}
}

func TestSmallestBudgetsServeEveryClassInTurn(t *testing.T) {
	for size := 1; size <= 8; size++ {
		for pins := 0; pins <= 1 && (pins == 0 || size >= leastAutomatic); pins++ {
			for class := range Listen {
				b := budget{size: size, flushes: 1, pinned: pins}
				if b.leased[Session] = pins; !b.admits(class, true) {
					t.Errorf("size %d with %d pins never admits %s", size, pins, class)
				}
			}
		}
	}
}

func TestOneQueueLeavesEveryOtherAPlace(t *testing.T) {
	for size := 6; size <= 100; size++ {
		for greedy := range Lookup {
			for other := range classes {
				b := budget{size: size, flushes: size}
				if b.fill(greedy); !b.admits(other, true) {
					t.Fatalf("size %d: leases %v shut out %s", size, b.leased, other)
				}
			}
		}
	}
}

func TestSessionsUseWhatFlushesDoNot(t *testing.T) {
	for flushes, want := range map[int]int{0: 22, 1: 21, 3: 19, 12: 18} {
		b := budget{size: 24, logins: 1, flushes: flushes}
		if b.fill(Session); b.leased[Session] != want {
			t.Errorf("beside %d flushes: %d sessions, want %d", flushes, b.leased[Session], want)
		}
	}
}

func TestPinsLeaveASessionAndListenersGetIn(t *testing.T) {
	for size := 4; size <= 100; size++ {
		b := budget{size: size, flushes: 1}
		if b.fill(Session); b.maxHeld()+size/8 >= b.leased[Session] || !b.admits(Listen, true) {
			t.Fatalf("size %d: %d pins, leases %v", size, b.maxHeld(), b.leased)
		}
	}
}

// Nodes come one after another and take censuses in any order, each using all that it is granted at once.
func TestNodesNeverClaimMoreThanTheServerHas(t *testing.T) {
	for seed := range uint64(20) {
		for _, c := range []struct{ allowed, nodes, want int }{{97, 1, 88}, {97, 3, 29}, {397, 16, 22}, {397, 100, 3}, {997, 2, 100}} {
			random := rand.New(rand.NewPCG(seed, 0))
			claims, shown := make([]claim, c.nodes), map[string]node{}
			used := func() (n int) {
				for _, claim := range claims {
					n += claim.granted
				}
				return n
			}
			for range 60 * c.nodes {
				i := random.IntN(c.nodes)
				name, before := string(rune(i)), claims[i].granted
				if before == 0 {
					claims[i] = claim{leastAutomatic, leastAutomatic}
				}
				delete(shown, name)
				share, free := shareOf(Connections{c.allowed, used()}, claims[i].granted, shown)
				claims[i] = claims[i].revised(min(share, free))
				shown[name] = node{holds: claims[i].granted, claims: claims[i].shown, peer: true}
				if claims[i].granted > max(before, leastAutomatic) && used() > c.allowed {
					t.Fatalf("%+v: a node grew to %d, and all hold %d", c, claims[i].granted, used())
				}
			}
			if got := claims[0].granted; got < c.want || used() > c.allowed {
				t.Errorf("%+v: the first node has %d, and all %d", c, got, used())
			}
		}
	}
}

func TestLeasesGrantedWhileTheBudgetShrinksAreNoElders(t *testing.T) {
	p := &Pool{budget: budget{size: 50}, claim: claim{50, 50}}
	lease := func() { p.slots = append(p.slots, &slot{charged: true, queue: &queue{use: use{class: Session}}}) }
	for range 40 {
		lease()
	}
	for _, share := range []int{26, 25, 24} {
		p.noteElders()
		p.claim = claim{share, share}
		p.budget.size = p.ceiling()
		lease()
	}
	if p.budget.elders != 40 {
		t.Errorf("%d elders", p.budget.elders)
	}
}

// All sessions wait for a lock. After each fall of the share, further logins take the spare places.
func TestEachFallOfTheShareLeavesAFlushAPlace(t *testing.T) {
	p := &Pool{budget: budget{size: 88, logins: 7, flushes: 1}, claim: claim{88, 88}}
	lease := func() {
		p.slots = append(p.slots, &slot{group: &group{}})
		p.charge(p.slots[len(p.slots)-1], &queue{use: use{class: Session}})
	}
	for range 45 {
		lease()
	}
	for _, share := range []int{44, 29, 22} {
		before := p.budget.size
		p.noteElders()
		p.claim = claim{share, share}
		for p.budget.size = p.ceiling(); p.budget.admits(Session, true); {
			lease()
		}
		if !p.budget.admits(Flush, true) || p.budget.size > before {
			t.Fatalf("with a share of %d: %+v", share, p.budget)
		}
	}
	for _, s := range p.slots {
		if p.refund(s); !p.budget.admits(Flush, true) {
			t.Fatalf("as the leases end: %+v", p.budget)
		}
	}
	if p.budget.size != 22 {
		t.Errorf("the budget stays at %d", p.budget.size)
	}
}
