package main

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/jackc/pgx/v5/pgproto3"
)

const (
	allKinds    = "task,swap,bump,job,tally,tally,fresh,fresh,sight,post,reply,signal,noisy,visit,values,values,pipeline,transfer,transfer,upserts,copy,memo,stamped,reading"
	tasks, jobs = 100_000, 200_000 // as in wider.sql
)

var (
	unitKinds   = []string{"values", "pipeline", "transfer", "upserts", "copy"}
	plainTables = []string{"log", "event", "other.event", "cached", "audited", "vault", "post", "reply", "signal", "noisy", "visit", "memo", "stamped", "reading"}
)

// functions returns the definitions that a fault replaces, by the table whose rows show their version.
func functions(version int) map[string]string {
	const visit = `CREATE OR REPLACE FUNCTION %s LANGUAGE plpgsql AS $$ BEGIN
		INSERT INTO visit (token, code, parent, amount, note, body, at, version) VALUES (t, c, p, a, n, b, %s, %d) RETURNING %s; END $$;`
	const arguments = "t text, c int, p int, a int, n text, b text"
	return map[string]string{
		"visit": fmt.Sprintf(visit, "add_visit("+arguments+", OUT i bigint)", "NULL", version, "id INTO i") +
			fmt.Sprintf(visit, "add_rich_visit("+arguments+", m timestamptz, OUT i bigint, OUT ot text, OUT oa int, OUT ow text, OUT oe text, OUT om timestamptz)",
				"m", version, "id, token, amount, who, tenant, at INTO i, ot, oa, ow, oe, om"),
		"peek": fmt.Sprintf(`CREATE OR REPLACE FUNCTION peek(key int, OUT place int, OUT tail text, OUT version int) STABLE LANGUAGE plpgsql AS $$ BEGIN
			SELECT n, right(trail, 10), %d INTO place, tail, version FROM task WHERE code = key; END $$;`, version),
		"glance": fmt.Sprintf("CREATE OR REPLACE VIEW glance AS SELECT code, n, right(trail, 10) AS tail, %d AS version FROM task;", version),
		"outbox": fmt.Sprintf(`CREATE OR REPLACE FUNCTION append() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO outbox (post, token, version) VALUES (NEW.id, NEW.token, %d); RETURN NULL; END $$;`, version),
	}
}

// hotKeys is what the clients of one upstream share to meet on the same keys.
type hotKeys struct {
	task, job, tally, fresh atomic.Int64
	places                  [tasks]atomic.Int32 // the last that any client has heard of
}

var shared = map[string]*hotKeys{"": {}, "side": {}}

func jobExisted(key int) bool { return key < jobs && key%50 != 49 }

// kind returns the next kind of write, which is always the same for a steady client.
func (c *client) kind() string {
	if c.reader {
		return pick(c.random, "task", "memo")
	} else if c.steady {
		return c.kinds[c.number%len(c.kinds)]
	}
	return pick(c.random, c.kinds...)
}

// next queues a write in autocommit.
func (c *client) next() *action {
	if c.kinds == nil {
		return c.start("insert", 1)
	}
	switch c.kind() {
	case "values":
		return c.values()
	case "pipeline":
		return c.start("pipeline", 2+c.skewed(10))
	case "transfer":
		return c.transfer()
	case "upserts":
		return c.upserts()
	case "copy":
		return c.copyIn()
	}
	return c.start("insert", 1)
}

// wideRow is row for a client that has kinds.
func (c *client) wideRow(a *action, st *step) statement {
	kind := c.kind()
	if slices.Contains(unitKinds, kind) || len(a.Writes) > 0 && (hot(kind) || kind == "reply") {
		kind = pick(c.random, "log", "log", "event", "cached", "post", "visit", "noisy")
	}
	w := c.newWrite(a, kind)
	if hot(kind) {
		return c.keyed(w, c.hotKey(kind))
	}
	return c.plain(w, st)
}

func (c *client) hotKey(kind string) int {
	switch keys := shared[c.upstream]; kind {
	case "job":
		return int(keys.job.Add(1))/3 + c.skewed(*width)
	case "tally":
		return int(keys.tally.Add(1))/2000**width + c.skewed(*width)
	case "fresh":
		if c.random.IntN(50) == 0 {
			return max(0, int(keys.fresh.Load())-c.skewed(300))
		}
		return int(keys.fresh.Add(1))
	default:
		return (int(keys.task.Add(1))/400**width + c.skewed(*width)) % tasks
	}
}

// keyed completes a write of one of the newer kinds that need a key.
func (c *client) keyed(w *write, key int) statement {
	w.Key = key
	args := []string{strconv.Itoa(key), token(w.Token)}
	const update, returning = "UPDATE task SET n = n + 1, trail = trail || $2 WHERE code = $1", " RETURNING n, right(trail, 10)"
	switch w.Table {
	case "task":
		return statement{update + returning, args}
	case "swap":
		w.Table, w.Form, w.Number = "task", "swap", int(shared[c.upstream].places[key].Load())
		return statement{update + " AND n = $3" + returning, append(args, strconv.Itoa(w.Number))}
	case "bump":
		w.Table, w.Form = "task", "call"
		return statement{"SELECT * FROM bump($1, $2)", args}
	case "job":
		return statement{"DELETE FROM job WHERE code = $1 AND secret <> $2 RETURNING secret", args}
	case "tally":
		w.Number = 1 + c.random.IntN(1<<30)
		return statement{`INSERT INTO tally (code, n, token, sum) VALUES ($1, 1, $2, $3)
			ON CONFLICT (code) DO UPDATE SET n = tally.n + 1, sum = tally.sum + EXCLUDED.sum RETURNING n, sum`, append(args, strconv.Itoa(w.Number))}
	case "fresh":
		return statement{"INSERT INTO fresh (code, token) VALUES ($1, $2) ON CONFLICT (code) DO NOTHING RETURNING id, token", args}
	}
	if c.number/len(c.kinds)%2 == 0 {
		return statement{"INSERT INTO sight (code, token, n) VALUES ($1, $2, (SELECT n FROM task WHERE code = $3)) RETURNING n, token", append(args, args[0])}
	}
	if c.random.IntN(50) == 0 {
		w.Dropped, args[0] = true, "-1"
	}
	return statement{"INSERT INTO sight (code, token, n) SELECT code, $2, n FROM task WHERE code = $1 RETURNING n, token", args}
}

// join makes one statement of like ones that differ only in their rows.
func join(a *action, statements []statement) statement {
	head, rest, _ := strings.Cut(statements[0].sql, "VALUES (")
	values, tail, _ := strings.Cut(rest, ")")
	var rows, args []string
	for _, each := range statements {
		items, n := strings.Split(values, ", "), len(args)
		for i, item := range items {
			if item[0] == '$' {
				n++
				items[i] = fmt.Sprint("$", n)
			}
		}
		rows, args = append(rows, "("+strings.Join(items, ", ")+")"), append(args, each.args...)
	}
	a.Kind = "values"
	return statement{head + "VALUES " + strings.Join(rows, ", ") + tail, args}
}

// values queues several rows in one statement, now and then more than a unit may have.
func (c *client) values() *action {
	a, st := c.begin("values"), &step{Commits: true}
	table, rich := pick(c.random, "log", "log", "event", "cached", "post", "signal", "noisy"), !c.steady && c.random.IntN(2) == 0
	var statements []statement
	for range 2 + c.skewed(24) {
		w := c.newWrite(a, table)
		w.Rich = rich || table == "noisy"
		statements = append(statements, c.plain(w, st))
	}
	c.add(a, st, join(a, statements))
	return a
}

// copyIn queues a COPY with its data, which the server reads only once it has asked for it.
func (c *client) copyIn() *action {
	a, st, style := c.begin("copy"), &step{Commits: true}, c.style
	var data []byte
	for range 1 + c.skewed(20) {
		w := c.newWrite(a, "log")
		w.Form, w.Rich = "copy", false
		data = fmt.Appendln(data, strings.Join(c.plain(w, st).args, "\t"))
	}
	c.style = "simple"
	c.add(a, st, statement{sql: "COPY log (token, code, parent, amount, note, body) FROM STDIN (NULL 'NULL')"})
	c.wire.Send(&pgproto3.CopyData{Data: data})
	c.wire.Send(&pgproto3.CopyDone{})
	c.style, c.drawn = style, nil
	return a
}

// upserts is values for a conflict clause. Its keys rise, so that direct clients could not deadlock.
func (c *client) upserts() *action {
	a, table := c.begin("values"), pick(c.random, "tally", "fresh")
	var statements []statement
	for _, key := range slices.Compact(c.keys(table, 2+c.skewed(6))) {
		statements = append(statements, c.keyed(c.newWrite(a, table), key))
	}
	c.add(a, &step{Commits: true}, join(a, statements))
	return a
}

func (c *client) keys(kind string, n int) (keys []int) {
	for range n {
		keys = append(keys, c.hotKey(kind))
	}
	slices.Sort(keys)
	return keys
}

// transfer queues writes to hot keys under one Sync, in the same order for all clients, and a row that shows whether they have committed.
func (c *client) transfer() *action {
	a, st := c.begin("pipeline"), &step{Commits: true}
	var statements []statement
	for _, kinds := range pick(c.random, [][]string{{"task"}}, [][]string{{"task", "swap", "bump"}}, [][]string{{"tally"}},
		[][]string{{"task", "swap"}, {"tally"}}, [][]string{{"job"}, {"fresh"}}) {
		for _, key := range c.keys(kinds[0], 1+c.random.IntN(2)) {
			statements = append(statements, c.keyed(c.newWrite(a, pick(c.random, kinds...)), key))
		}
	}
	c.add(a, st, append(statements, c.plain(c.newWrite(a, "log"), st))...)
	return a
}

// split gives each row of one statement its own result. If the rows and the count disagree, each gets the whole.
func split(a *action, whole result) (results []result) {
	rest, count := whole.Values, 0
	for _, w := range a.Writes {
		n, skips := 1, w.Table == "fresh" || w.Table == "noisy"
		if hot(w.Table) {
			n = 2
		} else if w.Rich {
			n = 6
		}
		if len(rest) < n || skips && rest[1] != token(w.Token) {
			results = append(results, result{Tag: "INSERT 0 0"})
			continue
		}
		results, rest, count = append(results, result{"INSERT 0 1", rest[:n]}), rest[n:], count+1
	}
	if len(rest) > 0 || whole.Tag != fmt.Sprint("INSERT 0 ", count) {
		return slices.Repeat([]result{{"mismatch " + whole.Tag, whole.Values}}, len(a.Writes))
	}
	return results
}

// note keeps what a result tells the client about later ones.
func (c *client) note(w *write) {
	switch values := w.Result.Values; {
	case w.Table == "fresh" || w.Table == "noisy" && len(values) == 0:
		c.drawn = nil
	case len(values) == 0:
	case w.Table == "task":
		place, _ := strconv.Atoi(values[0])
		shared[c.upstream].places[w.Key].Store(int32(place))
	case !hot(w.Table):
		c.drawn = w
	}
}

// special does one of the things that need a session's own state.
func (c *client) special() {
	switch n := c.random.IntN(40); {
	case n < 20:
		hidden := either(c.owned, "coalesce(current_setting('app.hidden', true), '') = ''", "current_setting('app.hidden', true) IS NULL")
		locks := "false"
		if c.random.IntN(4) == 0 { // pg_backend_pid() pins for life (P204), so it then leaves
			c.pin, locks = &pin{}, "locktype = 'advisory' AND pid = pg_backend_pid()"
			defer func() { c.pin, c.ended = nil, "left" }()
		}
		c.ask("alone", []string{"0", "t", "t"}, statement{sql: "SELECT count(*), to_regclass('pg_temp.mine') IS NULL, " + hidden + " FROM pg_locks WHERE " + locks})
	case n < 33:
		key := c.random.IntN(6)
		c.pinned(fmt.Sprintf("SELECT pg_try_advisory_lock(%d)", key), key+1, "pin", fmt.Sprintf("SELECT pg_advisory_unlock(%d)", key), "t", "")
	case n < 35:
		c.pinned(fmt.Sprintf("CREATE TEMP TABLE mine AS SELECT %d AS n", c.serial), 0, "pin", "SELECT n FROM mine", strconv.Itoa(c.serial), "DROP TABLE mine")
	case n < 36 && !*lend:
		c.owned = true
		c.pinned(fmt.Sprintf("SELECT run_script('%d')", c.serial), 0, "owner", "SELECT current_setting('app.hidden')", strconv.Itoa(c.serial), "DISCARD ALL")
	default:
		st := c.add(c.begin("sleep"), &step{Command: "SELECT pg_sleep(3)", Cancelled: true}, statement{sql: "SELECT pg_sleep(3)"})
		c.reset = c.wire.Flush() != nil
		time.Sleep(300 * time.Millisecond)
		c.cancelAt(address(pick(c.random, site.nodes...).port))
		st.CancelDone = now()
		c.read(st)
	}
}

// pinned makes some state, writes a few rows, asks for the state, and gives it up. After any failure of those three the client leaves.
func (c *client) pinned(begin string, lock int, kind, question, answer, end string) {
	c.pin = &pin{Lock: lock}
	defer func() { c.pin = nil }()
	first := c.begin("set")
	ok := c.command(first, begin)
	if ok && lock > 0 && !slices.Equal(first.last().Results[0].Values, []string{"t"}) {
		return
	}
	c.pin.Held = ok
	for rows := c.random.IntN(4); ok && rows > 0 && c.ended == "" && c.status == "I"; rows-- {
		c.finish(c.next())
	}
	if ok = ok && c.ended == "" && c.status == "I"; ok {
		c.ask(kind, []string{answer}, statement{sql: question})
		ok = c.actions[len(c.actions)-1].last().ok() && (end == "" || c.command(c.begin("set"), end))
	}
	if end == "DISCARD ALL" {
		c.former, c.current, c.prepared, c.names = c.current, c.login, map[string]string{}, 0
	}
	if c.drawn = nil; !ok && c.ended == "" {
		c.ended = "left"
	}
}
