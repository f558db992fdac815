package main

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"time"
)

// checkEffects judges what triggers have done for one write.
func (c *checker) checkEffects(a *action, w *write) {
	rows, appended := c.stored[w.Token], c.outbox[w.Token]
	if w.Table != "post" {
		return
	}
	c.judge("P127", len(appended) == len(rows), a, "a trigger's row is missing, doubled or without its cause", rows, appended)
	if len(rows) == 1 && len(appended) == 1 {
		r, o := rows[0], appended[0]
		c.judge("P127", o.Key == r.ID && o.Role == r.Role && o.Xmin == r.Xmin, a, "a trigger's row does not fit its cause", r, o)
		c.judge("P133", !c.replaced(a, o), a, "a replaced trigger function has run", o)
	}
}

func (c *checker) replaced(a *action, r row) bool {
	return slices.ContainsFunc(c.Defaults, func(d newDefault) bool {
		return d.Version > r.Version && d.Done < a.Steps[0].Sent && d.Table == r.Table
	})
}

// checkTimes judges a stored row's now() and commit time.
func (c *checker) checkTimes(a *action, w *write, r row) {
	const slack = 200 * time.Microsecond // the record's clock is monotonic, and the server's is not
	acknowledged := a.outcome() == "acknowledged"
	if !hot(w.Table) {
		c.judge("P34", r.Made > a.Steps[0].Sent-slack && (!acknowledged || r.Made < a.last().Done+slack), a, "now() is not between the send and the reply", r)
	}
	if own, _ := c.faultsDuring(a, a.last()); w.Table == "reading" && a.Kind != "transaction" && (a.previous == nil || a.previous.last().Done <= a.last().Sent) {
		slow := slices.ContainsFunc(own, func(name string) bool {
			return among(name, "pause hold stall freeze long-freeze drop lossy drop-clients")
		})
		c.judge("P177", r.Made-a.last().Sent < 1400*time.Millisecond || slow, a, "a row whose time may decide a conflict is stored with a late one", r, a.previous)
	}
	if !hot(w.Table) && w.Table != "visit" {
		key := [2]int{r.Xmin, int(r.Made)}
		other, taken := c.moments[key]
		c.moments[key] = a
		c.judge("P34", !taken || other == a, a, "two clients of a batch have one now()", r)
	}
	if a.Kind == "rival" || c.Swept[w.Token] > 0 {
		return
	}
	for promise, command := range map[string]string{"P149": "PAUSE", "P193": "PAUSE ALL"} {
		for _, held := range c.windows(command, a) {
			within := acknowledged && a.last().Sent > held.From && a.last().Done < held.To
			c.judge(promise, !within && (r.Committed < held.From || r.Committed > held.To), a, "it committed in a pause", r, held)
		}
	}
	if r.Committed == 0 {
		return
	}
	if acknowledged && !a.TwoPhase {
		c.judge("P1", r.Committed < a.last().Done+slack, a, "it committed after its success", r)
	}
}

// windows returns those of the action's node and upstream that are near its time. A kill undoes all but PAUSE ALL NODES.
func (c *checker) windows(command string, a *action) (found []window) {
	for _, w := range c.Windows {
		if w.Command != command || w.Node != a.Node || w.Upstream != "*" && w.Upstream != a.Upstream || w.To < a.Steps[0].Sent || w.From > a.last().Done+time.Minute {
			continue
		}
		own, _ := c.faultsDuring(a, &step{Since: w.From, Done: w.To})
		if command == "PAUSE ALL" || a.outcome() == "acknowledged" && !a.TwoPhase || !slices.Contains(own, "kill") && !slices.Contains(own, "successor") {
			found = append(found, w)
		}
	}
	return found
}

// apart returns the promise by which the action shares no transaction, if there is one.
func (c *checker) apart(a *action) string {
	size := 0
	for _, w := range a.Writes {
		size += w.Size
	}
	switch {
	case a.Kind == "transaction":
		return "P10"
	case a.Pin != nil:
		return "P44"
	case a.last().Command == "BEGIN", a.Kind == "copy", len(a.Writes) > 16, a.Kind == "pipeline" && len(a.Writes) > 8, len(a.Writes) > 1 && size > 32<<10:
		return "P11"
	case slices.ContainsFunc(a.Writes, func(w *write) bool { return w.Table == "audited" }):
		return "P130"
	case slices.ContainsFunc(a.Writes, func(w *write) bool { return w.Table == "stamped" }):
		return "P190"
	case slices.ContainsFunc(c.windows("DISABLE", a), func(w window) bool { return w.From < a.Steps[0].Sent && a.last().Done < w.To }):
		return "P156"
	}
	return ""
}

// checkLocks judges the holders of each advisory lock. One is known to hold it until its last success was sent, or its last row committed.
func (c *checker) checkLocks() {
	type tenure struct {
		*action
		until time.Duration
	}
	tenures := map[*pin]*tenure{}
	for _, a := range c.Actions {
		if a.Pin == nil || a.Pin.Lock == 0 || !a.Pin.Held {
			continue
		}
		if tenures[a.Pin] == nil {
			tenures[a.Pin] = &tenure{action: a}
		}
		t := tenures[a.Pin]
		if a.last().ok() {
			t.until = max(t.until, a.last().Sent)
		}
		for _, w := range a.Writes {
			for _, r := range c.stored[w.Token] {
				t.until = max(t.until, r.Committed)
			}
		}
	}
	latest := map[int]*tenure{}
	for _, t := range slices.SortedFunc(maps.Values(tenures), func(a, b *tenure) int { return cmp.Compare(a.last().Done, b.last().Done) }) {
		before := latest[t.Pin.Lock]
		c.judge("P44", before == nil || before.until < t.last().Done || t.until < before.last().Done, t.action, "two clients had one advisory lock", before)
		if before == nil || t.until > before.until {
			latest[t.Pin.Lock] = t
		}
	}
}

// checkListeners judges what each session has heard. Notifications come in the order of their commits, so one that was sent
// after another's acknowledgment shows that the other is due.
func (c *checker) checkListeners() {
	var signals []attempt
	for _, a := range c.Actions {
		for _, w := range a.Writes {
			if w.Table == "signal" && a.outcome() == "acknowledged" {
				signals = append(signals, attempt{a, w})
			}
		}
	}
	for _, a := range c.Actions {
		if a.Kind == "listen" && a.Listened {
			c.checkListener(a, signals)
		}
	}
}

func (c *checker) checkListener(a *action, signals []attempt) {
	got, due := map[int]bool{}, time.Duration(0)
	for _, h := range a.heard {
		t, rows := c.attempts[h.Token], c.stored[h.Token]
		c.judge("P131", !got[h.Token], a, "a notification came twice", h)
		c.judge("P131", len(rows) == 1 && rows[0].ID == h.ID || t.action != nil && len(rows) == 0 && c.mayBeUndone(t.action), a, "a notification of no stored row", h, t.action)
		if got[h.Token] = true; t.action != nil {
			due = max(due, t.sent())
		}
	}
	var lost []int
	for _, t := range signals {
		if t.sent() > a.last().Done && (t.last().Done < due || a.HeardAll) {
			if c.judged["P38"]++; !got[t.Token] {
				lost = append(lost, t.Token)
			}
		}
	}
	if len(lost) > 0 {
		c.judge("P38", false, a, "a listener lost notifications, and went on", len(lost), c.attempts[lost[0]].action)
	}
}

func promotes(fault string) bool {
	return slices.Contains([]string{"failover", "return", "orphan", "orphan-cancel", "switchover", "late-fence"}, fault)
}

// mayLoseCommits reports whether a commit that others could see may be gone after the fault. A clean restart loses none,
// and a switchover only those of clients that the pause has not held.
func mayLoseCommits(f *fault) bool {
	return promotes(f.Name) && (f.Name != "switchover" || *rivals > 0 || f.Overdue != nil || f.Freed != nil) || (f.Name == "crash" || f.Name == "side") && f.Detail != "fast"
}

// mayBeUndone reports whether an action may have committed on a primary that was replaced before its standby had that.
func (c *checker) mayBeUndone(a *action) bool {
	own, _ := c.faultsDuring(a, a.last())
	return a.outcome() == "uncertain" && slices.ContainsFunc(own, promotes)
}

// checkQuestion judges the successes that the first release's promises do not.
func (c *checker) checkQuestion(a *action, s *step) {
	if len(s.Notices)+len(s.WantNotices) > 0 {
		c.judge("P128", slices.Equal(s.Notices, s.WantNotices), a, "wrong notices")
	}
	if appended := c.outbox[s.LastOf]; s.LastOf != 0 && len(appended) == 1 && len(s.Results) > 0 {
		c.judge("P128", slices.Equal(s.Results[0].Values, []string{strconv.Itoa(appended[0].ID)}), a, "wrong lastval() after a trigger's draw", appended)
	}
	if a.Kind == "finish" {
		c.judge("P16", c.Swept[a.previous.Writes[0].Token] < s.Done, a, "an acknowledged COMMIT PREPARED is lost")
	}
	if a.Kind == "sleep" && s.CancelDone < s.Sent+2*time.Second {
		cutOff := slices.ContainsFunc(c.Faults, func(f *fault) bool { // nodes find each other through the server
			return f.From < s.Done && f.To > s.Sent-10*time.Second && !slices.Contains([]string{"upgrade", "reload", "misfit", "ddl", "evict"}, f.Name)
		})
		c.judge("P140", cutOff, a, "a cancel request did nothing")
	}
}

// checkStandby judges the clients of the standby upstream. A node uses a promoted standby until it has noticed.
func (c *checker) checkStandby(actions []*action) {
	seen, written, uncertain := map[int]int{}, 0, 0
	for _, a := range actions {
		s := a.last()
		own, _ := c.faultsDuring(a, s)
		promoted, symptom := slices.ContainsFunc(own, promotes), cmp.Or(s.Code, s.End)
		c.judge("P12", s.End != "silent", a, "no reply, and no connection error")
		if s.ok() && (a.Kind == "misplaced" || s.Results[0].Values[1] != "t") && promoted {
			c.known("P147", a, "a standby upstream uses a promoted standby")
		}
		switch {
		case s.ok() && a.Kind == "replica":
			id := number(s.Results[0].Values[0])
			c.judge("P148", id >= seen[a.Session], a, "time runs backwards on a standby", seen[a.Session])
			c.judge("P147", s.Results[0].Values[1] == "t" || promoted, a, "a standby upstream uses a primary")
			seen[a.Session] = id
		case s.ok():
			c.judge("P147", promoted, a, "a standby upstream took a write")
			written++
		default:
			excused := slices.ContainsFunc(own, func(name string) bool { // for these clients it is a crash when the standby stops
				return explains(either(name == "standby" || name == "restore", "crash", name), symptom, a, s)
			})
			c.judge("P147", s.Code == "25006" && a.Kind == "misplaced" || excused, a, "a standby's client got "+symptom+", which no fault explains")
			if a.Kind == "misplaced" && (s.Code == "" || s.Code == "08007") {
				uncertain++
			}
		}
	}
	stored := number(string(must(site.sql("SELECT count(*) FROM log WHERE note = 'misplaced'"))[0][0]))
	c.judge("P1", stored >= written, nil, "a write that a standby upstream took is lost", stored, written)
	c.judge("P19", stored <= written+uncertain, nil, "a write that a standby upstream refused is stored", stored, written, uncertain)
}

// decodes reports whether the run has a logical slot, which only one without failovers can keep.
func decodes() bool {
	return strings.Contains(*moreLines, "wal_level = logical") && !regexp.MustCompile("failover|return|orphan|switchover|late-fence").MatchString(*faults)
}

// checkLog judges the order in which logical decoding shows the inserts.
func (c *checker) checkLog() {
	var latest attempt // sent last, among the rows so far
	places := map[string]bool{}
	changes := must(site.sql(`SELECT lsn, substring(data FROM '~(\d{9})') FROM pg_logical_slot_peek_changes('campaign', NULL, NULL)
		WHERE data ~ '^table \w+\.(log|event|cached_.|fresh|post|signal|visit): INSERT: .*~'`))
	if *selfTest {
		changes = append(changes, changes[0])
	}
	for _, change := range changes {
		t := c.attempts[number(string(change[1]))]
		if t.action == nil { // index has judged that
			continue
		}
		c.judge("P159", !places[string(change[0])] || t.Form == "copy", t.action, "two rows have one LSN")
		c.judge("P159", latest.action == nil || !t.doneBefore(latest.sent()), t.action, "it is behind a row that was sent after its success", latest.action)
		if places[string(change[0])] = true; latest.action == nil || t.sent() > latest.sent() {
			latest = t
		}
	}
}

// checkHealth judges the answers to /healthz.
func (c *checker) checkHealth(actions []*action) {
	for _, a := range actions {
		own, _ := c.faultsDuring(a, a.last())
		gone := slices.ContainsFunc(own, func(name string) bool { return among(name, "kill drain successor pause") })
		c.judge("P107", a.last().ok() || gone, a, "/healthz fails while the node runs")
	}
}
