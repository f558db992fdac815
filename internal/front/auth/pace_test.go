package auth

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestSilentClientsDelayOthersOnlyBriefly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p, err := newPace()
		if err != nil {
			t.Fatal(err)
		}
		began := time.Now()
		begin := func() func() {
			end, err := p.begin(t.Context())
			if err != nil {
				t.Fatal(err)
			}
			return end
		}
		for range 1000 {
			begin()()
		}
		var silent []func()
		for range cap(p.tickets) {
			silent = append(silent, begin())
		}
		if waited := time.Since(began); waited != 0 {
			t.Errorf("logins within the limit waited %s", waited)
		}
		begin()
		synctest.Wait()
		for _, end := range silent {
			end() // its ticket has expired, and must not be given back twice
		}
		if waited := time.Since(began); waited != ticketLife || len(p.tickets) != 1 {
			t.Errorf("waited %s, and %d tickets are out", waited, len(p.tickets))
		}
	})
}
