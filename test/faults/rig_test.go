// Package faults checks the promises in docs/promises.md while links, nodes and
// the database fail. Every row carries a token of its own, and the tables have
// no key on it unless a test needs a conflict, so a blind retry shows as a copy.
package faults

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

const (
	schema = `
		CREATE TABLE plain (id bigint GENERATED ALWAYS AS IDENTITY, token text, at timestamptz);
		CREATE TABLE keyed (id bigint GENERATED ALWAYS AS IDENTITY, token text, key int PRIMARY KEY, big text);
		CREATE TABLE ending (id smallint GENERATED ALWAYS AS IDENTITY, token text); SELECT setval('ending_id_seq', 30000)`
	allRows      = "(SELECT token, id FROM plain UNION ALL SELECT token, id FROM keyed UNION ALL SELECT token, id FROM ending) t"
	insertEnding = "INSERT INTO ending (token) VALUES ($1) RETURNING id"
	insertPlain  = "INSERT INTO plain (token) VALUES ($1) RETURNING id"
	insertTimed  = "INSERT INTO plain (token, at) VALUES ($1, $2) RETURNING id"
	insertKeyed  = "INSERT INTO keyed (token, key) VALUES ($1, $2) RETURNING id"
)

var tokenPattern = regexp.MustCompile(`token-\d{7}`)

func tokensIn(m faultlink.Message) []string {
	if m.Dir != faultlink.ToServer {
		return nil
	}
	return tokenPattern.FindAllString(string(m.Body), -1)
}

// rig is a node that reaches a test database through a relay, and a record of
// each insert sent to it.
type rig struct {
	*testing.T
	pg    *harness.Postgres
	db    harness.Target // direct
	relay *faultlink.Relay
	proxy *harness.Proxy

	tokens   atomic.Int64
	mu       sync.Mutex // guards the fields below
	attempts []*attempt
	routes   map[string][]*faultlink.Link // the links that carried each token, in order
}

func newRig(t *testing.T, pg *harness.Postgres, flags ...string) *rig {
	r := &rig{T: t, pg: pg, db: pg.NewDatabase(t, schema), relay: startRelay(t, pg.Addr), routes: map[string][]*faultlink.Link{}}
	r.setRule(nil)
	r.proxy = harness.StartProxy(t, r.db.Via(r.relay.Addr()).URL(), flags...)
	return r
}

func startRelay(t *testing.T, target string) *faultlink.Relay {
	r, err := faultlink.Start(target)
	harness.Must(t, err)
	t.Cleanup(r.Close)
	return r
}

// setRule installs a rule behind the rig's own bookkeeping.
func (r *rig) setRule(rule faultlink.Rule) {
	r.relay.SetRule(func(m faultlink.Message) faultlink.Action {
		r.mu.Lock()
		for _, token := range tokensIn(m) {
			r.routes[token] = append(r.routes[token], m.Link)
		}
		r.mu.Unlock()
		if rule == nil {
			return faultlink.Action{}
		}
		return rule(m)
	})
}

// route returns the links that have carried an attempt's row.
func (r *rig) route(a *attempt) []*faultlink.Link {
	r.mu.Lock()
	defer r.mu.Unlock()
	return slices.Clone(r.routes[a.token])
}

func (r *rig) via() harness.Target { return r.db.Via(r.proxy.Addr) }

func (r *rig) console() harness.Target {
	console := r.via()
	console.Database = "pgcarpool"
	return console
}

func (r *rig) dial() *harness.Client { return r.via().Dial(r) }

// attempt is one insert.
type attempt struct {
	token   string
	client  *harness.Client
	done    chan struct{}
	replies harness.Transcript // valid once done is closed
}

// send starts an insert whose first parameter is a new token.
func (r *rig) send(c *harness.Client, sql string, args ...any) *attempt {
	return r.sendStep(c, func(token string) harness.Step {
		return harness.Extended(sql, append([]any{token}, args...)...)
	})
}

func (r *rig) sendStep(c *harness.Client, step func(token string) harness.Step) *attempt {
	a := &attempt{token: fmt.Sprintf("token-%07d", r.tokens.Add(1)), client: c, done: make(chan struct{})}
	r.mu.Lock()
	r.attempts = append(r.attempts, a)
	r.mu.Unlock()
	go func() {
		defer close(a.done)
		a.replies = c.Do(step(a.token))
	}()
	return a
}

// sendMany starts one plain insert on each of n new connections.
func (r *rig) sendMany(n int) []*attempt { return r.sendEach(r.dialMany(n)) }

func (r *rig) dialMany(n int) []*harness.Client {
	clients := make([]*harness.Client, n)
	for i := range clients {
		clients[i] = r.dial()
	}
	return clients
}

// sendEach starts one plain insert on each connection.
func (r *rig) sendEach(clients []*harness.Client) []*attempt {
	attempts := make([]*attempt, len(clients))
	for i, c := range clients {
		attempts[i] = r.send(c, insertPlain)
	}
	return attempts
}

// outcome is what the replies tell a client about its row.
type outcome string

const (
	acknowledged outcome = "acknowledged"
	failed       outcome = "failed" // certainly not stored
	uncertain    outcome = "uncertain"
	broken       outcome = "broken" // uncertain, with no word from the node
)

func (a *attempt) answered() bool {
	select {
	case <-a.done:
		return true
	default:
		return false
	}
}

// outcome waits for the replies.
func (a *attempt) outcome() outcome {
	<-a.done
	switch code := a.replies.Code(); {
	case code == "08007":
		return uncertain
	case code != "":
		return failed
	case a.replies.Broken():
		return broken
	}
	return acknowledged
}

func (a *attempt) String() string {
	return fmt.Sprintf("%s is %s:\n%.2000s", a.token, a.outcome(), a.replies.String())
}

// expect waits for an attempt, which must end in one of the given ways.
func (r *rig) expect(a *attempt, allowed ...outcome) {
	r.Helper()
	if !slices.Contains(allowed, a.outcome()) {
		r.Fatalf("want %v, but %v", allowed, a)
	}
	if a.outcome() != uncertain {
		return
	}
	// Drivers resend by themselves after FATAL, or after a close with no ReadyForQuery.
	if last := a.replies[len(a.replies)-1]; !strings.HasPrefix(last, "ReadyForQuery") || strings.Contains(a.replies.String(), "FATAL") {
		r.Fatalf("want ERROR 08007 and ReadyForQuery, but %v", a)
	}
	if next := a.client.Query("SELECT 1"); !next.Failed() {
		r.Fatalf("the connection of uncertain %s still runs statements:\n%v", a.token, next)
	}
}

func (r *rig) expectCode(a *attempt, codes ...string) {
	r.Helper()
	if r.expect(a, failed); !slices.Contains(codes, a.replies.Code()) {
		r.Fatalf("want one of %v, but %v", codes, a)
	}
}

// insertMerged checks that a plain insert succeeds, and does so in a flush.
func (r *rig) insertMerged(c *harness.Client) {
	r.Helper()
	a := r.send(c, insertPlain)
	r.expect(a, acknowledged)
	if route := r.route(a); len(route) == 0 || !route[len(route)-1].IsFlush() {
		r.Fatalf("%s was not sent in a flush", a.token)
	}
}

// study has the node study forms, and sends no row.
func (r *rig) study(forms ...string) {
	r.Helper()
	client := r.dial()
	defer client.Close()
	for _, sql := range forms {
		if replies := client.Do(harness.Step{harness.Parse("", sql), harness.DescribeStatement(""), harness.Sync()}); replies.Failed() {
			r.Fatal(replies)
		}
	}
	harness.Eventually(r, "the studies to end", func() bool { return r.proxy.Metrics(r).Sum("pgcarpool_backends_leased", `class="flush"`) == 0 })
}

// stored returns the IDs stored under each token.
func (r *rig) stored() map[string][]string {
	ids := map[string][]string{}
	for _, row := range r.db.Rows(r, "SELECT token, id FROM "+allRows) {
		token, id, _ := strings.Cut(row, "|")
		ids[token] = append(ids[token], id)
	}
	return ids
}

// audit checks every attempt against the tables, once nothing can commit any more.
func (r *rig) audit() {
	r.Helper()
	for _, a := range r.attempts {
		<-a.done
	}
	r.awaitBackends(0, "backend_xid IS NOT NULL")
	stored := r.stored()
	for _, a := range r.attempts {
		ids := stored[a.token]
		switch {
		case len(ids) > 1:
			r.Errorf("stored %d times, and %v", len(ids), a)
		case a.outcome() == failed && len(ids) > 0:
			r.Errorf("stored, but %v", a)
		case a.outcome() == acknowledged && !slices.Equal(ids, a.replies.Rows()):
			r.Errorf("stored with IDs %v, but %v", ids, a)
		}
	}
}

// awaitBackends waits until n of the database's backends meet a condition.
func (r *rig) awaitBackends(n int, condition string) {
	r.Helper()
	harness.Eventually(r, fmt.Sprint(n, " backends with ", condition), func() bool {
		return r.db.Value(r, "SELECT count(*) FROM pg_stat_activity WHERE datname = current_database() AND "+condition) == fmt.Sprint(n)
	})
}

// awaitLink waits until a rule made by faultlink.Once has struck.
func (r *rig) awaitLink(hit <-chan *faultlink.Link) *faultlink.Link {
	r.Helper()
	harness.Eventually(r, "the fault to strike", func() bool { return len(hit) > 0 })
	return <-hit
}

// awaitFreeze is awaitLink for a rule that freezes its link. The relay tells of that before it does it.
func (r *rig) awaitFreeze(hit <-chan *faultlink.Link) *faultlink.Link {
	r.Helper()
	link := r.awaitLink(hit)
	harness.Eventually(r, "the link to freeze", link.Frozen)
	return link
}

// awaitEnd waits until the relay has read all that was sent into a broken link.
// A node can answer its clients before that.
func (r *rig) awaitEnd(link *faultlink.Link) {
	r.Helper()
	harness.Eventually(r, "the link to end", func() bool { return !slices.Contains(r.relay.Links(), link) })
}

// sendAlone starts an insert that runs alone on a flush backend, because no batch
// can have the word "now". The rule sees that backend's link from the row on.
func (r *rig) sendAlone(c *harness.Client, rule faultlink.Rule) *attempt {
	r.setRuleFrom(func(m faultlink.Message) bool { return m.Link.IsFlush() }, rule)
	return r.send(c, insertTimed, "now")
}

// sendReplayed starts an insert that its session replays, because its sequence is
// near its end. The rule sees the replay's link from the row on.
func (r *rig) sendReplayed(c *harness.Client, rule faultlink.Rule) *attempt {
	r.setRuleFrom(func(m faultlink.Message) bool { return !m.Link.IsFlush() }, rule)
	return r.send(c, insertEnding)
}

// setRuleFrom shows a rule one link, from the first message with a row that starts accepts.
func (r *rig) setRuleFrom(starts func(faultlink.Message) bool, rule faultlink.Rule) {
	var chosen atomic.Pointer[faultlink.Link]
	r.setRule(func(m faultlink.Message) faultlink.Action {
		if chosen.Load() == nil && len(tokensIn(m)) > 0 && starts(m) {
			chosen.Store(m.Link)
		}
		if rule == nil || m.Link != chosen.Load() {
			return faultlink.Action{}
		}
		return rule(m)
	})
}

// lonePaths are the two ways in which an eligible row gets a transaction of its own.
var lonePaths = map[string]func(*rig, *harness.Client, faultlink.Rule) *attempt{"alone": (*rig).sendAlone, "replayed": (*rig).sendReplayed}

// paths are all the ways in which a node stores an eligible row.
var paths = map[string]func(*rig, *harness.Client) *attempt{
	"merged":   func(r *rig, c *harness.Client) *attempt { return r.send(c, insertPlain) },
	"alone":    func(r *rig, c *harness.Client) *attempt { return r.sendAlone(c, nil) },
	"replayed": func(r *rig, c *harness.Client) *attempt { return r.sendReplayed(c, nil) },
}

// eachOf runs a parallel subtest for each named case.
func eachOf[V any](t *testing.T, cases map[string]V, test func(*testing.T, V)) {
	for name, c := range cases {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			test(t, c)
		})
	}
}
