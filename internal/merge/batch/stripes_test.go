package batch

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestOnlyCrowdedStripesAreDivided(t *testing.T) {
	var stripes Stripes
	expect := func(now time.Duration, want [4]Stripe) {
		t.Helper()
		for key, s := range want {
			if got := stripes.Of(uint64(key), now); got != s {
				t.Errorf("at %v key %d has stripe %d, want %d", now, key, got, s)
			}
		}
	}
	stripes.Note(0, divideRows-1, 0)
	expect(0, [4]Stripe{})
	stripes.Note(0, divideRows, 0)
	stripes.Note(2, divideRows, 0)
	expect(0, [4]Stripe{1, 5, 1, 6})
	stripes.Note(1, joinRows, stripeLasts/2)
	stripes.Note(5, joinRows-1, stripeLasts/2)
	expect(stripeLasts, [4]Stripe{1, 2, 1, 2})
	expect(2*stripeLasts, [4]Stripe{})
}

func TestHotKeysAreNotClientsThatRepeatTheirOwn(t *testing.T) {
	for _, clients := range []int{1, 2, 10, 200} {
		random := rand.New(rand.NewPCG(1, 2))
		keys, common := make([]uint64, clients), random.Uint64()
		for i := range keys {
			keys[i] = random.Uint64()
		}
		var own, shared HotKeys
		found := false
		for i := range 1000 {
			key := keys[i%clients]
			if own.Add(key, clients) == Hot {
				t.Fatalf("one of %d clients' own keys counts as hot", clients)
			}
			if i%4 == 0 {
				key = common
			}
			found = shared.Add(key, clients) == Hot || found
		}
		if found != (clients >= 10) {
			t.Errorf("with %d clients, a key in every fourth row counts as hot: %v", clients, found)
		}
	}
}
