package main

import (
	"cmp"
	"slices"
	"strconv"
	"time"
)

// A sighting is the number of a task, or with a negative key whether a memo is there, as one read has shown it.
type sighting struct {
	*action
	n int
}

// checkLooks judges the reads: each shows its own client's settings and tenant, and fits one order with all writes and other reads.
func (c *checker) checkLooks() {
	for _, a := range c.Actions {
		s := a.last()
		if a.Kind != "look" || !s.ok() {
			continue
		}
		if c.judge("P182", len(s.Results) == len(a.Looks), a, "a wrong number of results"); len(s.Results) != len(a.Looks) {
			continue
		}
		c.totals["reads"] += len(a.Looks)
		earlier := map[int]int{}
		for i, l := range a.Looks {
			c.checkLook(a, l, s.Results[i], earlier)
		}
	}
	for key, all := range c.sightings {
		c.checkSightings(key, all)
	}
	c.checkLosers()
}

// saw notes what a read has shown. If that is not kept, replaced is the update that has its place.
func (c *checker) saw(a *action, key, n int, kept bool, replaced attempt) {
	if kept {
		c.sightings[key] = append(c.sightings[key], sighting{a, n})
	} else {
		c.judge("P182", c.sawLost(a, replaced), a, "a read shows a write that is not stored", key)
	}
}

// sawLost takes an action that has seen a commit which is gone, and reports whether a fault explains that.
func (c *checker) sawLost(a *action, replaced attempt) bool {
	at := slices.IndexFunc(c.Faults, func(f *fault) bool { return mayLoseCommits(f) && f.To > a.last().Sent })
	if at < 0 {
		return false
	}
	moment := c.Faults[at].To
	if replaced.action != nil && replaced.outcome() == "acknowledged" {
		moment = min(moment, replaced.last().Done)
	}
	c.lostBy[a.Session] = min(cmp.Or(c.lostBy[a.Session], moment), moment)
	return c.Faults[at].From < a.last().Done+2*time.Second
}

// checkLook judges one read. earlier has what its request has seen of each task so far.
func (c *checker) checkLook(a *action, l *look, got result, earlier map[int]int) {
	s := a.last()
	width, want := lookWidth+4, cmp.Or(map[string]int{"range": 5, "wide": 230}[l.Form], 1)
	if l.Form == "memo" || l.Form == "place" {
		width = lookWidth + map[string]int{"memo": 3, "place": 1}[l.Form]
	}
	rows := slices.Collect(slices.Chunk(got.Values, width))
	fits := len(got.Values)%width == 0 && got.Tag == "SELECT "+strconv.Itoa(len(rows)) && (len(rows) == want || l.Form == "memo" && len(rows) == 0)
	if c.judge("P182", fits, a, "a read has the wrong rows or tag"); !fits {
		return
	}
	if l.Form == "memo" && len(rows) == 0 {
		t := c.attempts[l.Key]
		visible := t.action != nil && t.Table == "memo" && t.Settings.Tenant == l.Settings.Tenant
		if c.judge("P182", !visible || !t.doneBefore(s.Sent), a, "a read misses an acknowledged row of its tenant", t.action); visible {
			c.saw(a, -l.Key-1, 0, true, attempt{})
		}
	}
	for j, r := range rows {
		c.judge("P182", r[0] == token(s.Token), a, "a read has another request's answer")
		c.judge("P40", slices.Equal(r[1:lookWidth], []string{l.Settings.Role, l.Settings.Tenant, l.Settings.localTime()}), a, "a read ran under settings that are not its client's")
		switch r = r[lookWidth:]; l.Form {
		case "place":
			c.judge("P183", r[0] == l.Settings.Schema, a, "a read found the table of another path")
		case "memo":
			t, stored := c.attempts[l.Key], c.stored[l.Key]
			c.judge("P184", r[2] == l.Settings.Tenant && t.action != nil && t.Settings.Tenant == l.Settings.Tenant, a, "a read shows another tenant's row")
			c.judge("P182", r[1] == token(l.Key) && t.action != nil && t.outcome() != "refused" && (len(stored) != 1 || strconv.Itoa(stored[0].ID) == r[0]), a, "a read shows a row that was refused, or wrong values", t.action)
			c.saw(a, -l.Key-1, 1, len(stored) > 0, attempt{})
		default:
			c.checkTask(a, l.Form, l.Key+j, r, earlier)
		}
	}
}

// checkTask judges a task's row as a read has shown it.
func (c *checker) checkTask(a *action, form string, key int, r []string, earlier map[int]int) {
	s, n, trail := a.last(), number(r[1]), c.trails[key]
	c.judge("P182", number(r[0]) == key, a, "a read has the row of another key")
	c.judge("P183", !c.replaced(a, row{Table: form, Version: number(r[3])}), a, "a read used a replaced function or view")
	c.judge("P8", n >= earlier[key], a, "a later read of a request sees less")
	earlier[key] = n
	var writer attempt
	if n > 0 && n <= len(trail) {
		writer = trail[n-1]
	}
	kept := n == 0 && r[2] == "" || writer.action != nil && token(writer.Token) == r[2]
	if c.saw(a, key, n, kept, writer); kept {
		stale := slices.IndexFunc(trail[n:], func(t attempt) bool { return t.action != nil && t.doneBefore(s.Sent) })
		c.judge("P182", stale < 0, a, "a read misses an acknowledged update", key)
		c.judge("P182", n == 0 || writer.sent() < s.Done, a, "a read shows an update that was sent after it", key)
	} else if len(r[2]) == tokenSize {
		t := c.attempts[number(r[2][1:])]
		c.judge("P19", t.action != nil && t.outcome() != "refused", a, "a read shows an update that was refused", t.action)
	}
}

// checkSightings judges those of one key: no read sees less than one that ended before it began.
func (c *checker) checkSightings(key int, all []sighting) {
	slices.SortFunc(all, func(a, b sighting) int { return b.n - a.n })
	var first *action // to end, among those that saw more
	for i, from := 0, 0; i < len(all); i++ {
		for ; all[from].n > all[i].n; from++ {
			if first == nil || all[from].last().Done < first.last().Done {
				first = all[from].action
			}
		}
		c.judge("P182", first == nil || first.last().Done > all[i].last().Sent, all[i].action, "a read sees less than an earlier one", key, first)
	}
}

// checkLosers judges the sessions that have seen a commit which was then lost.
func (c *checker) checkLosers() {
	c.totals["sessions that saw a commit which was lost"] += len(c.lostBy)
	c.judged["P191"] += len(c.lostBy)
	for _, a := range c.Actions {
		if moment, lost := c.lostBy[a.Session]; lost && a.last().ok() && a.last().Sent > moment && (a.Kind == "look" || len(a.Writes) > 0) {
			c.judge("P191", false, a, "a client goes on after the loss of a commit that it has seen", moment)
			delete(c.lostBy, a.Session)
		}
	}
}
