package flush

import (
	"fmt"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func ticketsHeld(t *testing.T, db harness.Target) int {
	n, err := strconv.Atoi(db.Value(t, "SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND classid = "+ticketClass))
	harness.Must(t, err)
	return n
}

func TestTicketsAreNeverOverdrawn(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		const worth = 100
		const count = fewestTickets
		db := pg.NewDatabase(t, "CREATE TABLE t ()")
		var (
			tickets  Tickets
			backends []*Backend
		)
		tickets.claims.Store(count * worth)
		tickets.till.Store(1)
		db.Dial(t).MustQuery(t, fmt.Sprintf("SELECT pg_advisory_lock(%s, generate_series(3, %d))", ticketClass, count))
		for _, want := range []int{worth, worth, 0} {
			b, _ := newRow(t, db, "")
			if claims, soon := b.TakeTicket(&tickets, 0); claims != want || soon {
				t.Fatalf("backend %d has %d claims (more soon: %v), want %d", len(backends), claims, soon, want)
			}
			backends = append(backends, b)
		}

		p := &backends[0].program
		p.begin()
		p.job = &Job{Lookout: new(Lookout)}
		p.job.Lookout.NoteNodes(sharesFrom)
		if p.look(); p.runHarmless() != nil || ticketsHeld(t, db) != count {
			t.Errorf("a look has failed, or left %d tickets", ticketsHeld(t, db))
		}

		p.begin()
		p.job.SpendsTicket = true
		p.spendTicket()
		if p.pause(time.Minute) != nil || ticketsHeld(t, db) != count || backends[0].HasTicket() {
			t.Errorf("a ticket that is spent must last until the commit, but %d are held", ticketsHeld(t, db))
		}
		if p.runHarmless() != nil || ticketsHeld(t, db) != count-1 {
			t.Errorf("%d tickets are held after that commit", ticketsHeld(t, db))
		}

		for _, b := range backends {
			b.ReturnTicket()
		}
		if n := ticketsHeld(t, db); n != count-2 {
			t.Errorf("%d tickets are still held, want %d", n, count-2)
		}
	})
}

func TestTicketsFollowTheDatabasesConnectionsAndTheRolesRights(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t ()")
		b, _ := newRow(t, db, "")
		locks, _ := strconv.Atoi(db.Value(t, "SHOW max_locks_per_transaction"))
		for range 5 {
			db.Dial(t)
		}
		var (
			tickets Tickets
			now     time.Duration
		)
		harness.Eventually(t, "a ticket to be worth its part of six connections", func() bool {
			defer b.ReturnTicket()
			now += recountTime
			claims, _ := b.TakeTicket(&tickets, now)
			return claims == 6*locks/3/16
		})

		db.Dial(t).MustQuery(t, "REVOKE EXECUTE ON FUNCTION pg_try_advisory_lock(int, int) FROM PUBLIC")
		_, err := b.Query("SELECT set_config('role', $1, false)", "pg_monitor")
		harness.Must(t, err)
		if got := fmt.Sprint(b.TakeTicket(&tickets, now)); got != "0 false" || b.Lost() || tickets.claims.Load() != 0 {
			t.Errorf("without the right it has got %s, and takes a ticket to be worth %d", got, tickets.claims.Load())
		}
	})
}

func TestTicketsAreWorthWaitingForOnlyWhileTheyChangeHands(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		const count = fewestTickets
		db := pg.NewDatabase(t, "CREATE TABLE t ()")
		var (
			tickets Tickets
			holders []*harness.Client
		)
		tickets.claims.Store(count)
		tickets.till.Store(1)
		for range count {
			holders = append(holders, db.Dial(t))
		}
		b, _ := newRow(t, db, "")
		comesSoon := func() bool {
			claims, soon := b.TakeTicket(&tickets, 0)
			if claims > 0 {
				t.Fatal("there is a ticket too many")
			}
			return soon
		}
		harness.Eventually(t, "tickets that are in use", func() bool {
			for _, c := range holders {
				c.MustQuery(t, strings.NewReplacer("$1", "true", "$2", strconv.Itoa(count)).Replace(takeTicket.SQL))
			}
			return comesSoon()
		})
		harness.Eventually(t, "their holders to count as stuck", func() bool { return !comesSoon() })
	})
}

func TestThereAreMoreTicketsOnlyIfEachIsAmple(t *testing.T) {
	for all, want := range map[int64]string{0: "16 0", 3200: "16 200", 5120: "20 256", 6400: "24 266", 48000: "24 2000"} {
		var tickets Tickets
		if tickets.claims.Store(all); fmt.Sprint(tickets.divide()) != want {
			t.Errorf("%d claims are divided into %s, want %s", all, fmt.Sprint(tickets.divide()), want)
		}
	}
}

func TestTicketLeavesAFreshBulletinButNoOldOne(t *testing.T) {
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		db := pg.NewDatabase(t, "CREATE TABLE t ()")
		b, _ := newRow(t, db, "")
		var tickets Tickets
		tickets.claims.Store(fewestTickets)
		tickets.till.Store(int64(time.Hour))
		for _, c := range []struct {
			now, age time.Duration
			stays    string
		}{{time.Minute, longestBulletin, "0"}, {time.Minute + time.Second, 0, "1"}, {time.Minute + untidyTime, 0, "0"}} {
			_, err := b.Query("SELECT pg_advisory_lock($1::int, 1)::text", "77")
			harness.Must(t, err)
			b.postedAt = c.now - c.age
			b.TakeTicket(&tickets, c.now)
			b.ReturnTicket()
			if n := db.Value(t, "SELECT count(*) FROM pg_locks JOIN pg_database d ON d.oid = database WHERE datname = current_database() AND classid = 77"); n != c.stays {
				t.Errorf("%+v: %s bulletins stand", c, n)
			}
		}
	})
}
