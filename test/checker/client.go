package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"
)

var (
	tokens, sessions, hotWrites, rounds atomic.Int64
	surging                             atomic.Bool
)

// A client works in a closed loop, and knows what a direct connection would answer.
type client struct {
	*session
	random                  *rand.Rand
	number, node, serial    int
	steady                  bool // it only inserts, always in the same way, so that batches grow large
	login, current, former  settings
	drawn                   *write // the session's last insert, if it is known to have drawn the last ID
	actions                 []*action
	upstream                string
	kinds                   []string // of write; nil for one that sends only the first release's
	pin                     *pin
	sleeper, surger         bool     // it works only between the faults, or only during them
	standby                 *session // a direct one, for an applier
	reader, unlike, applier bool
	isolated                bool
	timeout                 *timeout
	owned                   bool // its session has run unproved code
}

func pick[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// skewed returns a number below n, most often a small one.
func (c *client) skewed(n int) int { return c.random.IntN(1 + c.random.IntN(1+c.random.IntN(n))) }

func (c *client) run(nodes []*node, think time.Duration, stop *atomic.Bool) {
	for !stop.Load() {
		if c.surger && !surging.Load() {
			time.Sleep(100 * time.Millisecond)
			continue
		}
		if !c.logIn(nodes) {
			continue
		}
		for life := c.random.IntN(4000); life > 0 && c.ended == "" && c.status == "I" && !stop.Load() && (!c.surger || surging.Load()); life-- {
			for round := rounds.Load(); c.sleeper && life%4 == 0 && rounds.Load() == round && !stop.Load(); {
				time.Sleep(20 * time.Millisecond)
			}
			c.work()
			time.Sleep(time.Duration(c.random.Float64() * 2 * float64(think)))
		}
		c.conn.Close()
	}
}

// logIn begins a session, and reports whether it has one.
func (c *client) logIn(nodes []*node) bool {
	c.node, c.serial, c.drawn, c.owned, c.isolated, c.timeout = c.random.IntN(len(nodes)), int(sessions.Add(1)), nil, false, false, nil
	c.login = settings{Role: "alice", Tenant: "t0", Schema: "public"}
	if !c.steady {
		c.login = settings{pick(c.random, "alice", "bob"), c.tenant(), pick(c.random, "public", "other"), c.skewed(3), 0, false}
	} else if c.reader {
		c.login.Tenant = pick(c.random, "t0", "t1")
	}
	if c.unlike {
		c.login = settings{"alice", pick(c.random, "t0", "t1"), pick(c.random, "public", "other"), c.random.IntN(10), c.skewed(len(dateStyles)), false}
	}
	c.current, c.former = c.login, c.login
	url := fmt.Sprintf("postgres://%s:secret@%s/%s?sslmode=%s&app.tenant=%s&search_path=%s,public&TimeZone=Etc/GMT%%2B%d",
		c.login.Role, address(nodes[c.node].port), either(c.upstream == "", "postgres", c.upstream), sslMode(), c.login.Tenant, c.login.Schema, c.login.Zone)
	if c.unlike {
		url += "&DateStyle=" + dateStyles[c.login.Style].name
	}
	atLogin := c.random.IntN(2) == 0
	if c.applier && atLogin {
		url += "&synchronous_commit=remote_apply"
	}
	var failed *step
	if c.session, failed = dial(url, pick(c.random, "simple", "unnamed", "named", "binary")); failed != nil {
		c.begin("login").Steps = []*step{failed}
		time.Sleep(time.Duration(50+c.random.IntN(200)) * time.Millisecond)
		return false
	}
	c.setUp(atLogin)
	return true
}

// setUp gives a new session its settings. atLogin says that an applier has its level already.
func (c *client) setUp(atLogin bool) {
	if c.steady && c.random.IntN(100) < *impatient {
		short := &timeout{pick(c.random, "statement_timeout", "lock_timeout"), time.Duration(2+c.skewed(200)) * time.Millisecond}
		if c.command(c.begin("set"), fmt.Sprintf("SET %s = %d", short.Name, short.Span.Milliseconds())) {
			c.timeout = short
		}
	}
	if c.steady && c.random.IntN(100) < *isolation {
		c.isolated = c.command(c.begin("set"), "SET default_transaction_isolation = 'repeatable read'")
	}
	if c.applier && !atLogin && !c.command(c.begin("set"), "SET synchronous_commit = remote_apply") {
		c.ended = "left"
	} else if !c.applier && c.random.IntN(100) < *lax {
		for _, setting := range pick(c.random, []string{"synchronous_commit = off"}, []string{"synchronous_commit = local"},
			[]string{"client_min_messages = error"}, []string{"synchronous_commit = off", "client_min_messages = error"}) {
			if c.command(c.begin("set"), "SET "+setting) && strings.HasPrefix(setting, "client") {
				c.current.Deaf = true
			}
		}
	}
}

func (c *client) tenant() string { return pick(c.random, "t0", "t0", "t1", fmt.Sprint("c", c.number)) }

func (c *client) work() {
	switch n := c.random.IntN(100); {
	case n == 0 && c.random.IntN(pick(c.random, 1, 20)) == 0:
		c.giveUp(c.next())
	case c.reader && n < 85 || !c.steady && *readers+*unlike > 0 && n >= 50 && n < 70:
		c.look()
	case n < 4 && n > 0 && !c.steady && c.kinds != nil:
		c.special()
	case n < 10 && *twoPhase && c.timeout == nil:
		c.prepare()
	case c.applier:
		if a := c.next(); c.finish(a) {
			c.lookOnStandby(a)
		}
	case n < 70 || c.steady:
		c.finish(c.next())
	case n < 74:
		c.finish(c.start("pipeline", 2+c.random.IntN(3)))
	case n < 80:
		c.transaction()
	case n < 84:
		c.burst()
	case n < 90 && c.drawn != nil:
		c.ask("read", c.drawn.Result.Values[:1], reading(c.drawn))
	case n < 95 && c.drawn != nil:
		c.ask("currval", c.drawn.Result.Values[:1], statement{sql: pick(c.random, "SELECT lastval()", "SELECT currval('"+qualified(c.drawn.Table)+"_id_seq')")})
		st := c.actions[len(c.actions)-1].last()
		st.Since = c.drawn.sent // the value may have been lost with the insert's backend
		if c.drawn.Table == "post" && st.Command == "SELECT lastval()" {
			st.Expect, st.LastOf = nil, c.drawn.Token
		}
	case n < 98:
		s := c.current
		c.ask("show", []string{s.Role, s.Tenant, s.Schema, fmt.Sprint("Etc/GMT+", s.Zone)},
			statement{sql: "SELECT current_user, current_setting('app.tenant'), current_schema, current_setting('TimeZone')"})
	default:
		c.change(c.begin("set"), "")
	}
}

func (c *client) begin(kind string) *action {
	a := &action{Kind: kind, Node: c.node, Session: c.serial, Upstream: c.upstream, Pin: c.pin, Timeout: c.timeout, Sleeper: c.sleeper, Isolated: c.isolated}
	if c.session != nil {
		a.Style, a.PID = c.style, c.key.ProcessID
	}
	if n := len(c.actions); n > 0 && c.actions[n-1].Session == c.serial {
		a.previous = c.actions[n-1]
	}
	c.actions = append(c.actions, a)
	return a
}

func (c *client) add(a *action, st *step, statements ...statement) *step {
	if a.Steps = append(a.Steps, st); len(a.Writes) == 0 && a.Kind != "transaction" && a.Kind != "look" {
		st.Token = int(tokens.Add(1))
		statements = []statement{statements[0].marked(st.Token)}
	}
	return c.queue(st, statements...)
}

func (c *client) command(a *action, sql string) bool {
	return c.read(c.add(a, &step{Command: sql, Commits: sql == "COMMIT"}, statement{sql: sql}))
}

func (c *client) ask(kind string, expect []string, question statement) {
	c.read(c.add(c.begin(kind), &step{Command: question.sql, Expect: expect}, question))
}

func qualified(table string) string { return either(table == "event", "public.event", table) }

// reading splits the row's token, so that no relay takes it for the row.
func reading(w *write) statement {
	return statement{"SELECT id FROM " + qualified(w.Table) + " WHERE token = '~' || $1", []string{token(w.Token)[1:]}}
}

// marked adds a token for the relays to see. A read gets it as a value, so that it can stay prepared.
func (s statement) marked(number int) statement {
	if s.args == nil {
		return statement{sql: s.sql + " /* " + token(number) + " */"}
	}
	return statement{s.sql + " AND token <> $2", append(s.args, token(number))}
}

// start queues rows that commit together.
func (c *client) start(kind string, rows int) *action {
	a, st := c.begin(kind), &step{Commits: true}
	var statements []statement
	for range rows {
		statements = append(statements, c.row(a, st))
	}
	if rows > 1 && !c.steady && c.random.IntN(3) == 0 {
		st.Command, statements = "BEGIN", slices.Concat([]statement{{sql: "BEGIN"}}, statements, []statement{{sql: "COMMIT"}})
	}
	c.add(a, st, statements...)
	return a
}

// finish reads the reply to the action's last step, which holds the writes that have no result yet.
func (c *client) finish(a *action) bool {
	ok := c.read(a.last())
	results := slices.DeleteFunc(slices.Clone(a.last().Results), func(r result) bool { return r.Tag == "BEGIN" })
	if a.Kind == "values" && len(results) == 1 {
		results = split(a, results[0])
	} else if a.Kind == "copy" {
		results = slices.Repeat(results, len(a.Writes))
	}
	for _, w := range a.Writes {
		if w.Result.Tag == "" && len(results) > 0 {
			w.Result, results = results[0], results[1:]
			c.note(w)
		}
	}
	if !ok {
		c.drawn = nil
	}
	return ok
}

// giveUp cancels an insert that is under way, or leaves without its reply.
func (c *client) giveUp(a *action) {
	c.reset = c.wire.Flush() != nil
	time.Sleep(time.Duration(c.random.IntN(20_000)) * time.Microsecond)
	if a.last().Cancelled = c.random.IntN(8) > 0; a.last().Cancelled {
		c.cancel()
	} else {
		c.ended = "left"
	}
	c.finish(a)
}

// burst sends two inserts with a read between them, and waits for none before it sends the next.
func (c *client) burst() {
	first := c.start("insert", 1)
	read, w := &step{Command: "SELECT"}, first.Writes[0]
	if hot(w.Table) || first.last().Want != "" {
		c.finish(first)
		return
	}
	c.add(c.begin("read"), read, reading(w))
	second := c.start("insert", 1)
	if c.finish(first) && len(w.Result.Values) > 0 {
		read.Expect = w.Result.Values[:1]
	}
	c.read(read)
	c.finish(second)
}

func (c *client) transaction() {
	a, before, scope := c.begin("transaction"), c.current, pick(c.random, "LOCAL", "SESSION")
	var ok bool
	if st := (&step{Command: "BEGIN"}); c.random.IntN(2) == 0 { // with its first statement, as pgJDBC sends it
		c.add(a, st, statement{sql: "BEGIN"}, c.row(a, st))
		ok = c.finish(a)
	} else {
		ok = c.command(a, "BEGIN")
	}
	if ok && c.random.IntN(3) == 0 {
		ok = c.change(a, scope)
	}
	for rows := 1 + c.random.IntN(3); ok && rows > 0; rows-- {
		st := &step{}
		c.add(a, st, c.row(a, st))
		ok = c.finish(a)
	}
	if ok && c.random.IntN(3) > 0 {
		if c.command(a, "COMMIT") && scope == "SESSION" {
			return
		}
	} else if c.ended == "" && c.status != "I" {
		c.command(a, "ROLLBACK")
	}
	c.former, c.current, c.drawn = c.current, before, nil
}

// change changes a setting. The scope is empty outside a transaction.
func (c *client) change(a *action, scope string) bool {
	next := c.current
	var sql string
	switch n := c.random.IntN(7); {
	case n == 0:
		next.Role = pick(c.random, "carol", c.login.Role)
		sql = fmt.Sprintf("SET %s ROLE %s", scope, next.Role)
	case n == 1:
		next.Zone = c.skewed(3)
		sql = fmt.Sprintf("SET %s TimeZone = 'Etc/GMT+%d'", scope, next.Zone)
	case n == 2:
		next.Schema = pick(c.random, "public", "other")
		sql = fmt.Sprintf("SET %s search_path = %s, public", scope, next.Schema)
	case n == 3 && scope != "LOCAL":
		next, sql = settings{next.Role, c.login.Tenant, c.login.Schema, c.login.Zone, c.login.Style, false}, "RESET ALL"
	case n == 4 && scope == "":
		next, sql = c.login, "DISCARD ALL"
	default:
		next.Tenant = c.tenant()
		sql = pick(c.random, fmt.Sprintf("SET %s app.tenant = '%s'", scope, next.Tenant),
			fmt.Sprintf("SELECT set_config('app.tenant', '%s', %t)", next.Tenant, scope == "LOCAL"))
	}
	if !c.command(a, sql) {
		return false
	}
	if c.drawn != nil && c.drawn.Table == "memo" && next.Tenant != c.current.Tenant { // its row is hidden now
		c.drawn = nil
	}
	if c.former, c.current = c.current, next; sql == "DISCARD ALL" {
		c.prepared, c.names, c.drawn = map[string]string{}, 0, nil
	}
	return true
}

func hot(table string) bool { return !slices.Contains(plainTables, table) }

func (c *client) newWrite(a *action, table string) *write {
	w := &write{Token: int(tokens.Add(1)), Table: table, Settings: c.current, Former: c.former, sent: now(), Rich: (!c.steady || c.unlike) && c.random.IntN(2) == 0}
	a.Writes = append(a.Writes, w)
	return w
}

// row adds a write to the action. Only its first may need a hot key, so that direct clients could not deadlock.
func (c *client) row(a *action, st *step) statement {
	if c.kinds != nil {
		return c.wideRow(a, st)
	}
	w := c.newWrite(a, pick(c.random, "log", "event", "cached", "audited"))
	switch {
	case c.steady:
		w.Table = []string{"log", "log", "log", "event", "event", "cached", "counter", "claim"}[c.number%8]
	case len(a.Writes) == 1 && c.random.IntN(4) == 0:
		w.Table = pick(c.random, "counter", "claim")
	case c.random.IntN(100) == 0 || c.current.Role == "carol" && c.random.IntN(4) == 0:
		w.Table = "vault"
	}
	if !hot(w.Table) {
		return c.plain(w, st)
	}
	w.Key = int(hotWrites.Add(1))/400*40 + c.skewed(40)
	args := []string{strconv.Itoa(w.Key), token(w.Token)}
	if w.Table == "claim" {
		return statement{"INSERT INTO claim (code, token) VALUES ($1, $2) ON CONFLICT DO NOTHING RETURNING code, token", args}
	}
	return statement{`INSERT INTO counter (code, n, trail) VALUES ($1, 1, $2) ON CONFLICT (code) DO UPDATE SET n = counter.n + 1,
			trail = counter.trail || EXCLUDED.trail RETURNING n, right(trail, 10), xmax = 0`, args}
}

// plain completes the last write of the client's last action, for a table like model.
func (c *client) plain(w *write, st *step) statement {
	if w.Size = c.random.IntN(100); c.random.IntN(500) == 0 {
		w.Size = c.random.IntN(100_000)
	}
	sql := "INSERT INTO " + w.Table + " (token, code, parent, amount, note, body) VALUES ($1, $2, $3, $4, $5, $6) RETURNING id"
	args := []string{token(w.Token), strconv.Itoa(w.Token), strconv.Itoa(c.skewed(50)), strconv.Itoa(w.Size), "good", strings.Repeat("x", w.Size)}
	if w.Rich {
		sql = strings.NewReplacer("body", "body, at", "$6", "$6, $7").Replace(sql) + ", token, amount, who, tenant, at"
		args = append(args, "01/02/2030 00:00")
	}
	switch w.Table {
	case "visit":
		w.Form, sql = "call", either(w.Rich, "SELECT * FROM add_rich_visit($1, $2, $3, $4, $5, $6, $7)", "SELECT add_visit($1, $2, $3, $4, $5, $6)")
	case "reading":
		sql = strings.Replace(sql, " RETURNING", " ON CONFLICT DO NOTHING RETURNING", 1)
	case "memo":
		recentMemos[w.Token%len(recentMemos)].Store(int64(w.Token))
	case "noisy":
		if w.Dropped = args[2] == "3"; !c.current.Deaf {
			st.WantNotices = append(st.WantNotices, args[0])
		}
	}
	if st.Want == "" {
		st.WantAt = len(c.actions[len(c.actions)-1].Writes) - 1
	}
	if w.Table == "vault" && c.current.Role != "carol" && st.Want == "" {
		st.Want = "42501"
	} else if c.random.IntN(100) == 0 && st.Want == "" {
		flaws := []struct {
			code, value string
			at          int
		}{{"23514", "-1", 3}, {"22P02", "many", 3}, {"23502", null, 4}, {"22001", "far too long", 4}, {"23503", "99", 2}, {"23505", "0", 1}}
		if w.Table != "event" {
			flaws = flaws[:4]
		}
		flaw := pick(c.random, flaws...)
		st.Want, args[flaw.at] = flaw.code, flaw.value
	}
	if w.Table == "event" && c.current.Schema == "other" {
		w.Table = "other.event"
	}
	return statement{sql, args}
}
