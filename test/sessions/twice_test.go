package sessions

import (
	"fmt"
	"math/rand/v2"
	"net"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

const accessLog = "CREATE EXTENSION dblink; CREATE TABLE accesses (request int)"

// peekThat defines a function that gives its argument, after some statements.
func peekThat(statements string) string {
	return "CREATE OR REPLACE FUNCTION peek(n int) RETURNS int SECURITY DEFINER LANGUAGE plpgsql AS $$BEGIN " + statements + " RETURN n; END$$"
}

// logsAccess is such a statement, which no rollback undoes. It works in a read-only transaction too.
func logsAccess(server string) string {
	host, port, _ := net.SplitHostPort(server)
	return fmt.Sprintf("PERFORM dblink_exec('host=%s port=%s user=postgres dbname=' || current_database(), 'INSERT INTO accesses VALUES (' || n || ')');", host, port)
}

// A function changes behind a convoy's guard. Its read has then run on a proof that no longer holds, however it ends.
func TestUnconfirmedReadRunsOnce(t *testing.T) {
	t.Parallel()
	for name, then := range map[string]string{
		"answered": "", "failed": "n := 1 / (n - n);", "lost": "PERFORM pg_terminate_backend(pg_backend_pid()), pg_sleep(60);",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
				h := holdReadOf(t, pg, accessLog+";"+peekThat(""), "peek(id)")
				admin := h.behind.As("postgres", "")
				admin.Exec(t, peekThat(logsAccess(pg.Addr)+then))
				h.release()
				replies := h.client.Receive()
				if runs := admin.Value(t, "SELECT count(*) FROM accesses"); runs != "1" {
					t.Errorf("it ran %s times, and got:\n%v", runs, replies)
				}
			})
		})
	}
}

// Each client counts the runs of its functions by a sequence, which no rollback turns back, beside ANALYZE and DDL. Its reads go through
// a function that now and then logs them.
func TestNothingRunsTwice(t *testing.T) {
	const clients, rounds = 6, 40
	eachRidingStage(t, nil, func(t *testing.T, s *stage) {
		admin := s.behind.As("postgres", "").Dial(t)
		admin.MustQuery(t, accessLog+";"+peekThat("")+`; CREATE TABLE unrelated AS SELECT 1 AS n; CREATE TABLE tally AS SELECT generate_series(0, 9) AS client;
			CREATE FUNCTION count_run(client int) RETURNS int8 LANGUAGE plpgsql AS $$BEGIN RETURN CASE client WHEN 0 THEN nextval('runs0') WHEN 1 THEN nextval('runs1')
				WHEN 2 THEN nextval('runs2') WHEN 3 THEN nextval('runs3') WHEN 4 THEN nextval('runs4') ELSE nextval('runs5') END; END$$;
			CREATE FUNCTION count_row() RETURNS trigger LANGUAGE plpgsql AS $$BEGIN PERFORM count_run(NEW.client); RETURN NEW; END$$;
			CREATE TRIGGER counts BEFORE UPDATE ON tally FOR EACH ROW EXECUTE FUNCTION count_row(); GRANT ALL ON tally, unrelated TO app`)
		for i := range clients {
			admin.MustQuery(t, fmt.Sprintf("CREATE SEQUENCE runs%d; GRANT ALL ON runs%[1]d TO app", i))
		}
		logs := logsAccess(s.behind.Addr)
		changes := []string{
			"ANALYZE unrelated", "CREATE TEMPORARY TABLE passing (); DROP TABLE passing", "CREATE OR REPLACE FUNCTION other() RETURNS int RETURN 1",
			"ANALYZE tally", peekThat(logs), "", "",
		}
		const call, update = "SELECT count_run(g) FROM generate_series($1::int, $1) g", "UPDATE tally SET client = client WHERE client = (SELECT $1::int)"
		shapes := []string{ // in which # is the client
			"B call # | E | S", "B update # | E | S", "P - " + call + " | B - # | Dp | E | S", "P - " + update + " | B - # | E | S",
			"Q SELECT count_run(g) FROM generate_series(#, #) g", "Q BEGIN | B call # | E | S | Q COMMIT", "Q BEGIN | B update # | E | S | Q ROLLBACK",
			"Q BEGIN | Q TABLE unrelated LIMIT 0 | B call # | E | S | Q COMMIT", "P - BEGIN | B | E | B update # | E | S | Q COMMIT",
		}
		var all sync.WaitGroup
		var changing sync.Mutex
		var reading sync.RWMutex
		change := func(sql string) {
			if sql == "" { // the node cannot see a definition that comes and goes during one read
				reading.Lock()
				defer reading.Unlock()
				sql = peekThat("")
			}
			changing.Lock()
			defer changing.Unlock()
			if replies := admin.Query(sql); replies.Failed() {
				t.Errorf("%s got:\n%v", sql, replies)
			}
		}
		var requests atomic.Int32
		for i := range clients {
			c, draw := s.proxied.Dial(t), rand.New(rand.NewPCG(1, uint64(i)))
			c.Do(parseMessages(t, "P call "+call+" | P update "+update+" | S"))
			all.Go(func() {
				for round := 0; round < rounds && !t.Failed(); round++ {
					if draw.IntN(3*clients) == 0 {
						change(changes[draw.IntN(len(changes))])
					}
					shape := strings.ReplaceAll(shapes[draw.IntN(len(shapes))], "#", strconv.Itoa(i))
					if replies := c.Do(parseMessages(t, shape)); replies.Failed() {
						t.Errorf("%s got:\n%v", shape, replies)
					}
					n, reader := int(requests.Add(1)), s.proxied.Dial(t) // which dblink may bind to a backend
					reading.RLock()
					replies := reader.Do(harness.Extended("SELECT peek($1)", n))
					reading.RUnlock()
					if reader.Close(); fmt.Sprint(replies.Rows()) != fmt.Sprint([]int{n}) && replies.Code() != "40001" {
						t.Errorf("read %d got:\n%v", n, replies)
					}
				}
			})
		}
		all.Wait()
		for i := range clients {
			expectValues(t, admin, fmt.Sprint("SELECT last_value FROM runs", i), strconv.Itoa(rounds))
		}
		expectValues(t, admin, "SELECT count(*) - count(DISTINCT request) FROM accesses", "0")
		if s.reads(t, "merged")+s.reads(t, "replayed") == 0 {
			t.Error("no read has joined a convoy")
		}
	})
}
