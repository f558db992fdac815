package merging

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Most nodes here end before they have made 32 MB of garbage, and tests of memory force a collection first.
func TestMain(m *testing.M) {
	if err := os.Setenv("GOGC", "800"); err != nil {
		panic(err)
	}
	harness.Main(m)
}

// stage is a database of its own behind a proxy of its own, so that the proxy's
// counters speak of one test alone.
type stage struct {
	t       *testing.T
	direct  harness.Target
	proxy   *harness.Proxy
	tables  *tables
	watcher *harness.Client            // sees the server's activity; never in a transaction
	oracles map[string]*harness.Client // direct connections, by role

	rowsMade atomic.Int64 // by crowds
}

// With so few backends a shape has one flush at a time, so its rows stay together.
var fewBackends = []string{"--max-backends", "8"}

var rolesOnce sync.Map // *harness.Postgres to *sync.Once, since roles belong to the server, which stages share

const (
	createRoles = "CREATE ROLE writer LOGIN; CREATE ROLE other LOGIN"
	// A sequence with a MAXVALUE too small to be recognised keeps its values.
	markSequences = `DO $$ DECLARE s record; BEGIN
		FOR s IN SELECT seqrelid::regclass AS name, row_number() OVER (ORDER BY seqrelid) - 1 AS n
			FROM pg_sequence WHERE seqmax > %[3]d LOOP
			PERFORM setval(s.name, %[1]d + %[2]d * (s.n %% 8) + %[2]d / 2);
		END LOOP; END $$`
)

func newStage(t *testing.T, pg *harness.Postgres, schema []string, proxyArgs ...string) *stage {
	t.Helper()
	if usesICU.MatchString(strings.Join(schema, ";")) && pg.Install != harness.Installs(t)[0] && // the newest must have it
		pg.Admin().Value(t, "SELECT count(*) FROM pg_collation WHERE collname = 'en-x-icu'") == "0" {
		t.Skip("this server was built without ICU")
	}
	once, _ := rolesOnce.LoadOrStore(pg, new(sync.Once))
	once.(*sync.Once).Do(func() { harness.Must(t, pg.Exec(t.Context(), createRoles)) })
	s := bareStage(t, pg.NewDatabase(t), proxyArgs...)
	s.tables, s.watcher = &tables{admin: s.direct.Dial(t)}, s.direct.Dial(t)
	for _, sql := range schema {
		s.admin(sql)
	}
	s.admin(fmt.Sprintf(markSequences, firstID, idsPerSequence, lastID))
	s.tables.save(t)
	return s
}

var usesICU = regexp.MustCompile(`-x-icu|provider = icu`)

// bareStage only puts a proxy in front of a database.
func bareStage(t *testing.T, db harness.Target, proxyArgs ...string) *stage {
	t.Helper()
	return &stage{t: t, direct: db, proxy: harness.StartProxy(t, db.URL(), proxyArgs...), oracles: map[string]*harness.Client{}}
}

func (s *stage) admin(sql string) []string {
	s.t.Helper()
	return s.tables.query(s.t, sql)
}

func (s *stage) proxied() harness.Target { return s.direct.Via(s.proxy.Addr) }

func (s *stage) console() harness.Target {
	console := s.proxied()
	console.Database = "pgcarpool"
	return console
}

func (s *stage) metrics() harness.Metrics { return s.proxy.Metrics(s.t) }

func (s *stage) dial(target harness.Target, role string) *harness.Client {
	s.t.Helper()
	if role != "" {
		target = target.As(role, "")
	}
	client := target.Dial(s.t)
	client.Rewrite = normalise
	return client
}

// lockWaiters counts the backends that wait for a lock, other than those that flush.
func (s *stage) lockWaiters() int {
	return len(s.watcher.MustQuery(s.t, `SELECT pid FROM pg_stat_activity WHERE datname = current_database()
		AND wait_event_type = 'Lock' AND application_name <> 'pgcarpool flush'`))
}

// waiters counts the rows that have a backend on which to wait for a lock.
func (s *stage) waiters() int {
	return int(s.metrics().Sum("pgcarpool_backends_leased", `class="waiter"`))
}

// round is one sending of a set of inserts.
type round struct {
	outcome
	inserts []insert
	clients []*harness.Client
	counted harness.Metrics // what the proxy counted meanwhile
	biggest int             // the most rows that one transaction stored
}

// connect gives each insert a connection and sends what comes before the insert itself.
func (s *stage) connect(target harness.Target, inserts []insert) *round {
	s.t.Helper()
	r := &round{inserts: inserts}
	for _, in := range inserts {
		client := s.dial(target, in.role)
		r.clients, r.replies = append(r.clients, client), append(r.replies, client.Do(in.before...))
	}
	return r
}

// play completes a round: send gets the replies to the inserts themselves.
func (s *stage) play(r *round, send func(*round)) {
	s.t.Helper()
	before, firstXID := s.metrics(), s.watcher.MustQuery(s.t, "SELECT pg_current_xact_id()")[0]
	send(r)
	r.counted = s.metrics().Since(before)
	for i, client := range r.clients {
		r.replies[i] = r.inserts[i].finish(client, r.replies[i])
		client.Close()
	}
	r.stored, r.biggest = s.tables.dump(s.t), s.tables.mostRowsInOneCommit(s.t, firstXID)
	s.tables.restore(s.t)
}

// oneByOne lets each insert finish before the next starts.
func (s *stage) oneByOne(r *round) {
	for i, client := range r.clients {
		r.replies[i] = append(r.replies[i], client.Do(r.inserts[i].step)...)
	}
}

// paused holds the node's flushes back until resume is called.
func (s *stage) paused() (resume func()) {
	s.t.Helper()
	console := s.console().Dial(s.t)
	console.MustQuery(s.t, "PAUSE")
	return func() {
		defer console.Close()
		console.MustQuery(s.t, "RESUME")
	}
}

// abreast sends the inserts so that they wait in the proxy for one flush, or for the studies of their forms.
func (s *stage) abreast(r *round) {
	s.t.Helper()
	inTransaction := func(replies harness.Transcript) bool { return slices.Contains(replies, "ReadyForQuery T") }
	if slices.ContainsFunc(r.replies, inTransaction) { // a pause would wait for it
		s.sendHeld(r, func() {})
		return
	}
	s.sendHeld(r, s.paused())
}

// abreastIntoLock is abreast, but the flush then meets a lock of the administrator's open transaction, which commits
// while it waits. The node needs harness.OutwaitLocks.
func (s *stage) abreastIntoLock(r *round) {
	s.t.Helper()
	resume := s.paused()
	s.sendHeld(r, func() {
		resume()
		harness.Eventually(s.t, "the rows to meet the lock, or to fail before it", func() bool {
			m := s.metrics()
			return s.flushWaiters()+s.lockWaiters() > 0 || m.Parked()+int(m.Sum("pgcarpool_backend_waiters")) == 0
		})
		s.admin("COMMIT")
	})
}

// flushWaiters counts the flush backends that wait for a lock.
func (s *stage) flushWaiters() int {
	return len(s.watcher.MustQuery(s.t, `SELECT pid FROM pg_stat_activity WHERE datname = current_database()
		AND wait_event_type = 'Lock' AND application_name = 'pgcarpool flush'`))
}

// sendHeld sends the inserts in order while something holds them back, then
// calls release and waits for the replies.
func (s *stage) sendHeld(r *round, release func()) {
	s.t.Helper()
	var receivers sync.WaitGroup
	var answered atomic.Int64
	before := s.metrics()
	for i, client := range r.clients {
		harness.Must(s.t, client.Send(r.inserts[i].step))
		receivers.Go(func() {
			r.replies[i] = append(r.replies[i], client.Receive()...)
			answered.Add(1)
		})
		harness.Eventually(s.t, "an insert to be parked or to go its own way", func() bool {
			now := s.metrics()
			if now.Parked()+int(now.Since(before).Sum("pgcarpool_inserts_total")) > i {
				return true
			}
			queued := strings.Count(strings.Join(s.console().Rows(s.t, "SHOW CLIENTS"), "\n"), "|waiting|")
			return now.Parked()+queued+int(answered.Load())+s.lockWaiters() > i
		})
	}
	release()
	receivers.Wait()
}

// alone runs an insert directly, as the first thing in a session.
func (s *stage) alone(in insert) harness.Transcript {
	if s.oracles[in.role] == nil {
		s.oracles[in.role] = s.dial(s.direct, in.role)
	}
	client := s.oracles[in.role]
	client.MustQuery(s.t, "DISCARD ALL")
	return in.finish(client, append(client.Do(in.before...), client.Do(in.step)...))
}

// check fails the test unless direct inserts can give the round's outcome.
func (s *stage) check(how string, r *round, inOrder bool, alone func(int) harness.Transcript) {
	s.t.Helper()
	if difference := judge(s.t, s.tables, r.outcome, inOrder, alone); difference != "" {
		var sent strings.Builder
		for i, in := range r.inserts {
			fmt.Fprintf(&sent, "client %d sent %.700s\n", i+1, in)
		}
		s.t.Fatalf("WRONG ANSWER for inserts sent %s (%s):\n%s%s", how, r.summary(), &sent, difference)
	}
	s.tables.restore(s.t)
}

// compare sends the inserts through the proxy, together or one by one, and checks the outcome.
func (s *stage) compare(inserts []insert, together bool) *round {
	s.t.Helper()
	how, send := "one by one", s.oneByOne
	if together {
		how, send = "together", s.abreast
	}
	r := s.connect(s.proxied(), inserts)
	s.play(r, send)
	s.check(how, r, !together, func(i int) harness.Transcript { return s.alone(inserts[i]) })
	return r
}

// stores counts the inserts that succeeded and were not skipped.
func (r *round) stores() int {
	n := 0
	for _, replies := range r.replies {
		if isStored(replies) {
			n++
		}
	}
	return n
}

// codes lists the SQLSTATEs that the clients got, each once.
func (r *round) codes() []string {
	var codes []string
	for _, replies := range r.replies {
		if code := replies.Code(); code != "" {
			codes = append(codes, code)
		}
	}
	slices.Sort(codes)
	return slices.Compact(codes)
}

func (r *round) summary() string {
	m := r.counted
	return fmt.Sprintf("%d sent, %d stored, at most %d in one commit; %d merged, %d replayed, %d passed; %d flushes committed, %d rolled back",
		len(r.inserts), r.stores(), r.biggest, m.Inserts("merged"), m.Inserts("replayed"), m.Inserts("passed"),
		m.Flushes("committed"), m.Flushes("rolled_back"))
}

// eachStage runs test in parallel with others, on a new stage for each version.
func eachStage(t *testing.T, schema []string, test func(*testing.T, *stage), proxyArgs ...string) {
	t.Parallel()
	harness.EachVersion(t, func(t *testing.T, pg *harness.Postgres) {
		test(t, newStage(t, pg, schema, proxyArgs...))
	})
}

// send starts a step on a new connection, whose Receive then waits for the replies.
func (s *stage) send(target harness.Target, step harness.Step) *harness.Client {
	s.t.Helper()
	client := target.Dial(s.t)
	harness.Must(s.t, client.Send(step))
	return client
}

// awaitStudies waits for any study that has outlasted its row. The node must be idle otherwise.
func (s *stage) awaitStudies() {
	s.t.Helper()
	harness.Eventually(s.t, "studies to end", func() bool { return s.metrics().Sum("pgcarpool_backends_leased", `class="flush"`) == 0 })
}

// gather starts the steps while the node is paused, so that they go into one batch.
func (s *stage) gather(target harness.Target, steps ...harness.Step) []*harness.Client {
	s.t.Helper()
	clients := s.crowd(target, len(steps)).clients
	defer s.paused()()
	for i, client := range clients {
		harness.Must(s.t, client.Send(steps[i]))
		harness.Eventually(s.t, "the row to be parked", func() bool { return s.metrics().Parked() > i })
	}
	return clients
}

// awaitBlocked waits until so many rows need a lock, and some have a backend on which to wait for it.
func (s *stage) awaitBlocked(rows int) {
	s.t.Helper()
	harness.Eventually(s.t, "the rows to be blocked", func() bool { return s.lockWaiters() > 0 && s.metrics().Parked()+s.waiters() == rows })
}

// expect reads a client's replies and checks their SQLSTATE, which is "" for success.
func expect(t *testing.T, client *harness.Client, code string) harness.Transcript {
	t.Helper()
	replies := client.Receive()
	if replies.Code() != code || replies.Broken() {
		t.Fatalf("want SQLSTATE %q, got:\n%v", code, replies)
	}
	return replies
}
