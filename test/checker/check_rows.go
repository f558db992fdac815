package main

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
)

// A row is what the database holds for one token. The ID of a claim is its key, that of an update its place in the trail,
// and that of a look-up the number that it found.
type row struct {
	Table                                     string
	Token, ID, Key, Xmin, Size, Zone, Version int // Zone is -1, or the hour in UTC plus 100 for each month after January
	Role, Tenant                              string
	Made, Committed                           time.Duration // on the record's clock
}

type tables struct {
	stored, outbox         map[int][]row
	jobsLeft               map[int]bool
	tallies                map[int][2]int
	miscounted, misstamped []string
}

func readTables(url string) *tables {
	clock := func(time string) string {
		return fmt.Sprintf("(extract(epoch FROM %s) * 1e9 - %d)::bigint", time, epoch.UnixNano())
	}
	const xmin = "xmin::text::bigint"
	committed := either(*commitTimes, clock("pg_xact_commit_timestamp(xmin)"), "0::bigint")
	selects := []string{"SELECT 'outbox', substr(token, 2)::int, id, post, " + xmin + ", 0, 0, version, who, '', 0::bigint, 0::bigint FROM outbox"}
	for table, id := range map[string]string{"claim": "code", "fresh": "id", "sight": "coalesce(n, -1)"} {
		selects = append(selects, fmt.Sprintf("SELECT '%s', substr(token, 2)::int, %s, code, %s, 0, 0, 0, '', '', 0, %s FROM %[1]s", table, id, xmin, committed))
	}
	for _, table := range []string{"counter", "task"} {
		selects = append(selects, fmt.Sprintf(`SELECT '%s', token::int, place, code, 0, 0, 0, 0, '', '', 0, 0
			FROM %[1]s, string_to_table(substr(trail, 2), '~') WITH ORDINALITY AS upsert (token, place)`, table))
	}
	for _, table := range plainTables {
		selects = append(selects, fmt.Sprintf(`SELECT '%s', substr(token, 2)::int, id, 0, %s, CASE amount WHEN length(body) THEN amount ELSE -1 END,
			coalesce((extract(hour FROM at AT TIME ZONE 'UTC') + 100 * extract(month FROM at AT TIME ZONE 'UTC') - 100)::int, -1), version, who, coalesce(tenant, ''), %s, %s FROM %[1]s WHERE token IS NOT NULL`,
			table, xmin, clock("made"), committed))
	}
	t := &tables{map[int][]row{}, map[int][]row{}, map[int]bool{}, map[int][2]int{}, nil, nil}
	conn := must(pgx.Connect(context.Background(), url))
	defer conn.Close(context.Background())
	var r row
	must(pgx.ForEachRow(must(conn.Query(context.Background(), strings.Join(selects, " UNION ALL "))),
		[]any{&r.Table, &r.Token, &r.ID, &r.Key, &r.Xmin, &r.Size, &r.Zone, &r.Version, &r.Role, &r.Tenant, (*int64)(&r.Made), (*int64)(&r.Committed)}, func() error {
			if r.Table == "outbox" {
				t.outbox[r.Token] = append(t.outbox[r.Token], r)
			} else {
				t.stored[r.Token] = append(t.stored[r.Token], r)
			}
			return nil
		}))
	for _, r := range must(query(url, "SELECT code FROM job")) {
		t.jobsLeft[number(string(r[0]))] = true
	}
	for _, r := range must(query(url, "SELECT code, n, sum FROM tally")) {
		t.tallies[number(string(r[0]))] = [2]int{number(string(r[1])), number(string(r[2]))}
	}
	for _, r := range must(query(url, `SELECT score::text FROM score LEFT JOIN (SELECT parent, count(*), sum(code) FROM reply GROUP BY 1) AS r ON parent = code
		WHERE (n, score.sum) <> (coalesce(count, 0), coalesce(r.sum, 0)) UNION ALL SELECT task::text FROM task WHERE n * 10 <> length(trail)`)) {
		t.miscounted = append(t.miscounted, string(r[0]))
	}
	for _, r := range must(query(url, "SELECT token FROM stamped WHERE (seen, xid) IS DISTINCT FROM (made, xmin::text::bigint)")) {
		t.misstamped = append(t.misstamped, string(r[0]))
	}
	return t
}

// checkRows compares each write with what the tables hold for it.
func (c *checker) checkRows(a *action) {
	if len(a.Writes) == 0 {
		return
	}
	outcome, s, apart := a.outcome(), a.last(), c.apart(a)
	own, _ := c.faultsDuring(a, s)
	xmins, times, found, missing := map[int]bool{}, map[time.Duration]bool{}, false, false
	for _, w := range a.Writes {
		rows := c.stored[w.Token]
		c.totals["attempts"]++
		c.totals[either(a.Kind == "rival", "by rivals", outcome)]++
		if len(own) > 0 {
			c.judge("P13", len(rows) < 2, a, "a row was stored twice during a fault", rows)
		}
		c.checkOutcome(a, w, rows)
		c.checkEffects(a, w)
		found, missing = found || len(rows) > 0, missing || len(rows) == 0 && w.mustStore()
		for _, r := range rows {
			c.checkContent(a, w, r)
			c.checkTimes(a, w, r)
			if r.Xmin != 0 {
				xmins[r.Xmin] = true
			}
			if !hot(w.Table) && w.Table != "visit" {
				times[r.Made] = true
			}
			if shared := r.Xmin != 0 && c.committers[r.Xmin] == nil; apart != "" {
				c.judge(apart, !shared, a, "it shares a transaction with another client", r)
			} else if shared {
				c.totals["stored by a shared transaction"]++
				c.merged[either(a.Kind == "insert", w.Table, a.Kind)]++
			}
		}
	}
	if len(a.Writes) > 1 {
		promise := either(a.Kind == "transaction", "P10", either(apart == "", "P123", "P11"))
		c.judge(promise, !found || len(xmins) <= 1 && !missing, a, "its rows did not commit together")
		c.judge(promise, len(times) <= 1, a, "its rows have not one now()")
	}
}

// checkOutcome compares what a client was told of a write with the rows that it has left.
func (c *checker) checkOutcome(a *action, w *write, rows []row) {
	outcome, s := a.outcome(), a.last()
	switch {
	case w.Table == "job" || w.Table == "tally": // see check_keys.go
	case outcome == "refused":
		promise := either(s.Code == s.Want, "P6", "P19")
		c.judge(either(s.Command == "ROLLBACK", "P10", promise), len(rows) == 0, a, a.Kind+" stored after "+cmp.Or(s.Code, s.Command, s.End), rows)
	case outcome == "uncertain" && w.Dropped:
		c.judge(either(w.Table == "sight", "P121", "P128"), len(rows) == 0, a, "a row that directly is left out is not", rows)
	case outcome == "uncertain":
		if c.judge("P13", len(rows) < 2, a, "an uncertain row is stored twice", rows); a.Kind != "rival" {
			c.totals["uncertain and stored"] += len(rows)
		}
	case w.Dropped:
		c.judge(either(w.Table == "sight", "P121", "P128"), len(rows) == 0 && w.Result.Tag == "INSERT 0 0" && w.Result.Values == nil, a, "a row that directly is left out is not", rows)
	case w.Result.Tag == "UPDATE 0" && w.Form == "swap":
		c.checkSwapFailed(a, w)
	case w.Result.Tag == "INSERT 0 0" && (w.Table == "claim" || w.Table == "fresh"):
		winner := c.winners[fmt.Sprint(w.Table, w.Key)]
		c.judge("P26", len(rows) == 0 && w.Result.Values == nil && winner != nil && winner.Steps[0].Sent < s.Done, a, "DO NOTHING skipped a free key", rows, winner)
	default:
		c.judge("P1", len(rows) > 0, a, "an acknowledged "+a.Kind+" is lost")
		c.judge("P2", len(rows) < 2, a, "an acknowledged row is stored twice", rows)
		if len(rows) == 1 {
			c.checkResult(a, w, rows[0])
		}
	}
}

func (c *checker) checkResult(a *action, w *write, r row) {
	want, tag, count, values := []string{strconv.Itoa(r.ID)}, "INSERT 0 1", "P3", "P4"
	switch {
	case w.Table == "counter":
		want, count, values = append(want, token(w.Token), either(r.ID == 1, "t", "f")), "P26", "P26"
	case w.Table == "task":
		want, tag, count, values = append(want, token(w.Token)), "UPDATE 1", "P118", "P118"
	case hot(w.Table):
		count = either(w.Table == "sight", "P121", "P26")
		want, values = append(want, token(w.Token)), count
	case w.Rich:
		want = append(want, token(w.Token), strconv.Itoa(r.Size), r.Role, r.Tenant, w.Settings.localTime())
	}
	switch w.Form {
	case "copy":
		c.judge("P29", w.Result.Tag == fmt.Sprint("COPY ", len(a.Writes)), a, "wrong count of a COPY")
		return
	case "call":
		tag, count, values = "SELECT 1", "P129", "P129"
	}
	got := w.Result.Values
	c.judge(count, w.Result.Tag == tag && len(got) > 0 && got[0] == want[0], a, "wrong count or ID", r)
	c.judge(values, len(got) > 0 && slices.Equal(got[1:], want[1:]), a, "wrong RETURNING values", r)
	if w.Table != "claim" && w.Table != "sight" {
		series := fmt.Sprint(w.Table, " ", either(w.Table == "fresh", "", strconv.Itoa(w.Key)))
		c.series[series] = append(c.series[series], numbered{a, r.ID})
	}
}

func (c *checker) checkContent(a *action, w *write, r row) {
	c.judge("P14", r.Key == w.Key && r.Size == w.Size, a, "the stored values are not those sent", r)
	if w.Form == "swap" {
		c.judge("P118", r.ID == w.Number+1, a, "an update is stored, though its WHERE did not hold", r)
	} else if w.Table == "sight" {
		c.checkSight(a, w, r)
	}
	if hot(w.Table) {
		return
	}
	matches := func(s settings) bool {
		return r.Tenant == s.Tenant && (!w.Rich || r.Zone == s.Zone+100*dateStyles[s.Style].month) && (r.Table == w.Table || s.Schema != w.Settings.Schema)
	}
	if w.Rich && r.Xmin != 0 && c.committers[r.Xmin] == nil {
		c.judged["P185"]++ // as P4, P40 and P41
	}
	c.judge("P52", r.Role == w.Settings.Role, a, "stored under another role", r)
	c.judge("P41", matches(w.Settings) || !matches(w.Former) && r.Tenant != "", a, "stored under the client's former settings, or none", r)
	c.judge("P40", matches(w.Settings) || matches(w.Former) || r.Tenant == "", a, "stored under settings that are not the client's", r)
	c.judge(either(w.Table == "visit", "P133", "P31"), !c.replaced(a, r), a, "stored with a default or function that had been replaced", r)
}

type numbered struct {
	*action
	id int
}

// checkOrder takes the acknowledged IDs of one sequence or counter, with each session's in the order of sending.
func (c *checker) checkOrder(series string, ids []numbered) {
	previous := map[int]int{}
	for _, n := range ids {
		c.judge("P8", n.id > previous[n.Session], n.action, "a session's IDs go backwards", previous[n.Session])
		previous[n.Session] = n.id
	}
	slices.SortFunc(ids, func(a, b numbered) int { return b.id - a.id })
	earliest := numbered{&action{Steps: []*step{{Done: 1000 * time.Hour}}}, 0} // acknowledged first, among the larger IDs
	for _, n := range ids {
		keepsCache := n.Pin != nil && strings.HasPrefix(series, "cached") // as directly
		c.judge("P35", n.Steps[0].Sent < earliest.last().Done || keepsCache, n.action, "a smaller ID than one acknowledged before", earliest.action)
		if n.last().Done < earliest.last().Done {
			earliest = n
		}
	}
}
