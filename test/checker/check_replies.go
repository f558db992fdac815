package main

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	lostBackend = "08001 08006 08007 53000 53300 55000 57P01 57P02 57P03"
	waited      = "53000 53300 57P03"
)

// excuses lists what each fault may cost the clients of the nodes that it concerns. explains narrows that.
var excuses = map[string]string{
	"kill": "reset no-login", "drain": "57P01 57P03 no-login", "standby": waited, "restore": waited, "ddl": "40P01 55000",
	"pause": lostBackend, "cut": lostBackend, "sever": lostBackend, "freeze": waited, "long-freeze": lostBackend, "hold": lostBackend, "flaky": lostBackend,
	"terminate": lostBackend, "crash": lostBackend, "failover": lostBackend, "return": lostBackend,
	"stall": waited, "drop": lostBackend, "lossy": lostBackend, "orphan": lostBackend, "side": lostBackend, "side-stall": waited, "side-pause": waited,
	"finish": "57P01", "successor": "reset no-login", "evict": "57P01 08007", "cancel": "55000", "late-fence": lostBackend, "read-only": "25006 55000 " + waited, "lag": waited, "orphan-cancel": lostBackend, "crowd": "53300",
}

var tokenPattern = regexp.MustCompile(`~\d{9}`)

// explains reports whether the fault of that name may cost this step its symptom.
func explains(name, symptom string, a *action, s *step) bool {
	switch {
	case symptom == "55000" && a.Kind != "currval":
		return false
	case symptom == "25006" && len(a.Writes) == 0 && a.Kind != "finish" && !strings.Contains(s.Command, " TABLE "):
		return false
	case name == "lag" && *standbys > 1 && a.Upstream != "reads": // the quorum holds
		return false
	case name == "bounce" || name == "restart-all" || name == "switchover": // a restart ends those that have state on a backend, and the pause has left nothing uncertain
		return (a.Pin != nil && a.Pin.Held || a.Kind == "login") && strings.Contains(lostBackend, symptom) && symptom != "08007"
	case (name == "drain" || name == "finish") && s.Inside:
		return false
	case name == "crowd" && a.Kind != "login" && s.Done-s.Sent < 30*time.Second: // P48
		return false
	}
	return strings.Contains(excuses[name], symptom)
}

// faultsDuring returns the names of the faults that could touch the step, and whether any other node had one.
func (c *checker) faultsDuring(a *action, s *step) (own []string, elsewhere bool) {
	for _, f := range c.Faults {
		if f.From > s.Done || f.To < s.Since || sleptThrough(a, s, f) {
			continue
		}
		if (f.Node == a.Node || f.Node < 0) && (f.Name != "evict" || slices.Contains(f.Victims, a.PID)) {
			own = append(own, f.Name)
		} else {
			elsewhere = true
		}
		if slices.Contains(f.Overdue, a.Node) {
			own = append(own, "evict")
		}
		if slices.Contains(f.Freed, a.Node) {
			own = append(own, "crash")
		}
	}
	return own, elsewhere
}

// sleptThrough reports whether a fault came and went while the client was idle, and is of a kind that idle clients outlive (P65, P66).
// Those in which the server may lose a transaction are not.
func sleptThrough(a *action, s *step, f *fault) bool {
	outlived := among(f.Name, "pause lag read-only cut sever freeze long-freeze hold flaky terminate stall standby cancel crowd ddl drop lossy") || f.Detail == "fast"
	return a.Sleeper && a.Kind != "currval" && outlived && f.From > s.Since && f.To < s.Sent
}

// checkReplies judges what needs no look at the tables.
func (c *checker) checkReplies(a *action) {
	if look := a.OnStandby; look != nil {
		own, _ := c.faultsDuring(a, &step{Since: a.last().Sent, Done: look.Done})
		restarted := slices.ContainsFunc(own, func(name string) bool { return promotes(name) || name == "standby" || name == "restore" })
		c.judge("P17", look.Results[0].Values[0] == "1" || restarted, a, "the standby does not show a row that was acknowledged under remote_apply")
	}
	c.checkStaying(a)
	for _, s := range a.Steps {
		c.judge("P12", s.End != "silent", a, "no reply, and no connection error")
		if a.Sleeper && s.ok() && slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.From > s.Since && f.To < s.Sent && (f.Node == a.Node || f.Node < 0) }) {
			c.judged["P65"]++
		}
		if s.ok() {
			c.checkSuccess(a, s)
		} else if s.End != "unrun" && s.End != "left" && s.End != "silent" {
			c.checkFailure(a, s)
		}
	}
}

// checkStaying judges a client whose last answer was for a merged write, when a failover to a settled standby is all that has happened since.
func (c *checker) checkStaying(a *action) {
	if a.Pin != nil || a.previous == nil || a.previous.outcome() != "acknowledged" || !c.shares(a.previous) {
		return
	}
	s := a.Steps[0]
	own, _ := c.faultsDuring(a, &step{Since: a.previous.last().Sent, Done: s.Done})
	if slices.Equal(own, []string{"failover"}) && slices.ContainsFunc(c.Faults, func(f *fault) bool { return f.Settled && f.From < s.Done && f.To > s.Since }) {
		c.judge("P212", s.Code != "57P01", a, "a merged writer is ended by a synchronous failover", a.previous)
	}
}

// shares reports whether the tables show that an action has shared its transaction.
func (c *checker) shares(a *action) bool {
	return slices.ContainsFunc(a.Writes, func(w *write) bool {
		return slices.ContainsFunc(c.stored[w.Token], func(r row) bool { return r.Xmin != 0 && c.committers[r.Xmin] == nil })
	})
}

func (c *checker) checkSuccess(a *action, s *step) {
	c.judge("P14", len(s.Results) > 0, a, "a success with no result")
	c.checkQuestion(a, s)
	if s.Want != "" {
		c.judge(either(s.Want == "42501", "P52", "P14"), false, a, "a bad row was accepted")
	}
	if s.Commits {
		c.judged["P7"]++
		c.judge("P17", !s.Warned, a, "a commit that warned is reported as a success")
	}
	if a.Kind == "transaction" && len(s.Results) > 0 {
		ends := s.Commits || s.Command == "ROLLBACK"
		c.judge("P10", s.End == either(ends, "I", "T") && (!ends || s.Results[0].Tag == s.Command), a, "wrong transaction status")
	}
	if s.Expect != nil && len(s.Results) > 0 {
		promise := map[string]string{"read": "P9", "currval": "P36", "show": "P41", "alone": "P40", "pin": "P44", "owner": "P135", "channels": "P38"}[a.Kind]
		c.judge(promise, slices.Equal(s.Expect, s.Results[0].Values), a, "wrong answer to "+a.Kind)
	}
}

func (c *checker) checkFailure(a *action, s *step) {
	symptom := either(s.Code == "", s.End, s.Code)
	c.failures[symptom]++
	for _, named := range append(tokenPattern.FindAllString(s.Message, -1), s.Notices...) {
		c.judge("P5", slices.ContainsFunc(a.Writes, func(w *write) bool { return token(w.Token) == named }), a, "an error quotes another's row")
	}
	own, elsewhere := c.faultsDuring(a, s)
	killed := isKilled(own)
	if symptom == s.Want || strings.HasPrefix(symptom, "22") || strings.HasPrefix(symptom, "23") || symptom == "42501" {
		c.judge(either(symptom == "42501", "P52", "P5"), symptom == s.Want, a, "error "+symptom+" for a row that did not cause it")
		c.judge("P19", s.End == either(s.Inside || s.Command == "BEGIN", "E", "I") || killed, a, "a bad row's error is followed by "+s.End)
		if a.Kind == "pipeline" && symptom == s.Want {
			c.judge("P124", len(s.Results) == s.WantAt+len(s.Command)/len("BEGIN"), a, "another statement than the bad one gets the error")
		}
		return
	}
	if swept := c.Swept[number(strings.Trim(s.Command, "COMIT PREAD'"))]; a.Kind == "finish" && swept > 0 && swept < s.Done && (symptom == "42704" || symptom == "55000") {
		return
	}
	switch {
	case symptom == "40001":
		c.checkRetry(a, s, own)
		c.checkGoesOn("P19", a, s, killed)
	case symptom == "55000" && strings.Contains(s.Message, "may have lost a setting") && c.metMigration(a):
		c.known("P41", a, "55000 for an unset setting, after a migration")
		c.checkGoesOn("P19", a, s, killed)
	case !c.checkCancel(a, s, symptom, own):
		c.checkLoss(a, s, symptom, own, elsewhere)
	}
}

// metMigration reports whether definitions may have changed during an earlier action of the session.
func (c *checker) metMigration(a *action) bool {
	for earlier := a.previous; earlier != nil; earlier = earlier.previous {
		if own, _ := c.faultsDuring(earlier, &step{Since: earlier.Steps[0].Sent, Done: earlier.last().Done}); slices.Contains(own, "ddl") {
			return true
		}
	}
	return false
}

// isKilled reports whether one of the faults may have ended the node's process.
func isKilled(own []string) bool {
	return slices.Contains(own, "kill") || slices.Contains(own, "successor")
}

// checkRetry judges a 40001.
func (c *checker) checkRetry(a *action, s *step, own []string) {
	disturbed := slices.ContainsFunc(own, func(name string) bool {
		return name == "ddl" || name == "cancel" || strings.Contains(excuses[name], "53300")
	})
	timed := strings.Contains(s.Command, "run_script") ||
		slices.ContainsFunc(a.Writes, func(w *write) bool { return w.Table == "reading" && w.sent >= s.Since && w.sent <= s.Sent })
	switch {
	case strings.Contains(s.Message, "without the session's startup parameters") && disturbed:
		c.known("P5", a, "40001 on a borrowed backend, in a fault")
	case strings.Contains(s.Message, "has waited in pgcarpool") && timed && s.Done-a.Steps[0].Sent >= 10*time.Millisecond: // P198
		c.known("P5", a, "40001 for a held write whose time may decide a conflict, or unproved code")
	default:
		c.judge("P5", a.Isolated && slices.ContainsFunc(a.Writes, func(w *write) bool { return c.contended(a, w) }), a, "40001 with no cause")
	}
}

// checkCancel judges a cancel or a timeout, and reports whether the step has had one.
func (c *checker) checkCancel(a *action, s *step, symptom string, own []string) bool {
	killed := isKilled(own)
	ownTimeout := a.Timeout != nil && symptom == either(a.Timeout.Name == "lock_timeout", "55P03", "57014")
	if *limits > 0 && a.Kind != "login" && !ownTimeout && strings.Contains(s.Message, "timeout") && among(symptom, "57014 55P03 25P03 25P04 57P05") {
		since := map[string]time.Duration{"25P03": s.Since, "25P04": a.Steps[0].Sent, "57P05": s.Since + 4**limits}[symptom]
		c.judge("P39", s.Done-cmp.Or(since, s.Sent) >= *limits*9/10, a, "the role's timeout comes too soon")
		if endsSession(symptom) {
			c.judge("P39", c.closes(a, s), a, "the session goes on after "+symptom)
		} else {
			c.checkGoesOn("P48", a, s, killed)
		}
		return true
	}
	if a.Timeout != nil && (symptom == "57014" && strings.Contains(s.Message, "timeout") || symptom == "55P03") {
		c.judge("P39", a.Timeout.Name == either(symptom == "55P03", "lock_timeout", "statement_timeout") && s.Done-s.Sent >= a.Timeout.Span, a, "a timeout that is not the client's")
		c.checkGoesOn("P48", a, s, killed)
		return true
	}
	if symptom == "57014" {
		c.judge(either(a.Kind == "sleep", "P140", "P48"), s.Cancelled || slices.Contains(own, "cancel") || slices.Contains(own, "orphan-cancel"), a, a.Kind+" was cancelled, though not by its client")
		c.checkGoesOn("P48", a, s, killed || a.Kind == "login")
		return true
	}
	return false
}

// checkLoss judges any other failure, which takes a fault.
func (c *checker) checkLoss(a *action, s *step, symptom string, own []string, elsewhere bool) {
	killed := isKilled(own)
	excused := slices.ContainsFunc(own, func(name string) bool { return explains(name, symptom, a, s) })
	if excused && symptom == "55000" {
		c.known("P36", a, "a drawn value is forgotten")
	} else if !excused && symptom == "08007" && (s.Commits || strings.Contains(s.Command, " TABLE ")) && slices.Contains(own, "cancel") {
		c.known("P20", a, "08007 with no failure, after an operator's cancel")
		excused = true
	}
	if !excused && symptom == "reset" && c.outwaited(a, s) {
		c.known("P18", a, "a client that the node ends gets a reset after 5 s")
		return
	}
	promise := "P7"
	switch {
	case killed || len(own) == 0 && elsewhere:
		promise = "P21"
	case slices.Contains(own, "drain"):
		promise = "P103"
	case slices.Contains(own, "finish"), slices.Contains(own, "upgrade"):
		promise = "P152"
	case slices.Contains(own, "bounce"), slices.Contains(own, "restart-all"), slices.Contains(own, "switchover"):
		promise = "P100"
	case len(own) > 0:
		promise = either(s.Commits, "P18", "P49")
	}
	c.judge(promise, excused, a, a.Kind+" got "+symptom+", which no fault explains")
	if wait := s.Done - s.Sent; strings.Contains(waited, symptom) && a.Kind != "login" && a.Kind != "idle" && !s.Fatal {
		stopping := slices.Contains(own, "drain") || slices.Contains(own, "finish") || slices.Contains(own, "successor")
		c.judge("P48", wait > 29*time.Second || stopping, a, a.Kind+" is refused with "+symptom+" before its wait is over")
		long := slices.ContainsFunc(c.Faults, func(f *fault) bool { return min(f.To, s.Done)-max(f.From, s.Sent) > 20*time.Second })
		c.judge("P66", long || wait < 29*time.Second, a, a.Kind+" waits in vain for "+symptom+", though the cluster has recovered meanwhile")
		c.judge("P69", c.waitInNode(a, s) < 40*time.Second, a, a.Kind+" is refused with "+symptom+" after over 40 s")
	}
	if a.Kind == "idle" && !killed {
		c.judge("P38", s.Code != "" && s.End != "silent", a, "a listener ends without an error, or outlives one")
	}
	if !killed && a.Kind != "login" && a.Kind != "idle" {
		c.checkCode(a, s, own)
	}
}

// checkCode judges whether a loss has its right SQLSTATE, and what follows that.
func (c *checker) checkCode(a *action, s *step, own []string) {
	switch ended := c.closes(a, s); s.Code {
	case "08007":
		c.judge("P18", !s.Fatal && len(s.End) == 1 && ended, a, "08007 is not an ERROR with ReadyForQuery and a close")
		c.judge("P49", !s.Inside || s.Commits, a, "08007 in a transaction that was not committing")
		linkFailed := slices.ContainsFunc(own, func(name string) bool { return among(name, "cut sever flaky hold pause") })
		if len(a.Writes) > 0 && a.Kind != "copy" && !linkFailed && c.tokensVisible { // the tokens of a COPY follow its statement
			c.judge("P20", wasSent(a.Writes[0].Token), a, "08007 for a row that was never sent")
		}
	case "08001", "25006", "53000", "53300", "57P03":
		c.checkGoesOn("P49", a, s, false)
	case "08006", "57P01", "57P02":
		c.judge("P49", ended, a, "the session goes on after "+s.Code)
		if !s.Fatal && !s.Inside && s.Command != "BEGIN" && c.tokensVisible && (a.Pin == nil || !a.Pin.Held) && a.Kind != "copy" && a.Kind != "listen" && !slices.Contains(own, "evict") {
			c.checkEnding(a, s)
		}
	}
}

// closes reports whether the session has ended behind its error, or its node was frozen for as long as the client waited for that.
func (c *checker) closes(a *action, s *step) bool {
	return s.Then != "more" && (s.Then != "silent" || slices.ContainsFunc(c.Faults, func(f *fault) bool {
		return f.Name == "pause" && f.Node == a.Node && f.From <= s.Done && f.To > s.Done+closeWait
	}))
}

// outwaited reports whether a request that may have committed was under way for 5 s of a fault in which the node ends its client (P156).
func (c *checker) outwaited(a *action, s *step) bool {
	return a.Kind != "login" && (!s.Inside || s.Commits) && slices.ContainsFunc(c.Faults, func(f *fault) bool {
		ends := mayLoseCommits(f) || slices.Contains(f.Overdue, a.Node) || f.Node == a.Node && slices.Contains(f.Victims, a.PID)
		return ends && f.To > s.Sent && s.Done-max(s.Sent, f.From) >= 5*time.Second
	})
}

// waitInNode is a refused step's wait, less the time in which the node could not answer it: behind the session's previous request,
// while frozen or cut off from the client, or while a merged row was on a server that did not answer. If that rolls it back, it waits anew.
func (c *checker) waitInNode(a *action, s *step) time.Duration {
	from, blind := s.Sent, time.Duration(0)
	if a.previous != nil {
		from = max(from, a.previous.last().Done)
	}
	sent := s.Code == "53000" && (!c.tokensVisible || slices.ContainsFunc(a.tokens(), wasSent))
	for _, f := range c.Faults {
		stalls := slices.Contains([]string{"stall", "side-stall", "long-freeze", "hold", "drop", "lossy", "standby", "lag"}, f.Name)
		if (f.Node == a.Node || f.Node < 0) && (f.Name == "pause" || f.Name == "drop-clients" || sent && stalls) {
			blind = max(blind, min(f.To, s.Done)-max(f.From, from))
		}
	}
	return s.Done - from - blind
}

// contended reports whether another client may have written the same row meanwhile. The record lacks the row that a reply counts in.
func (c *checker) contended(a *action, w *write) bool {
	return w.Table == "reply" || w.Table != "sight" && slices.ContainsFunc(c.writers[fmt.Sprint(w.Table, w.Key)], func(t attempt) bool {
		return t.action != a && t.outcome() != "refused" && t.sent() < a.last().Done && !t.doneBefore(w.sent)
	})
}

// checkGoesOn judges what follows an error that directly would end no session.
func (c *checker) checkGoesOn(promise string, a *action, s *step, gone bool) {
	sets := strings.HasPrefix(s.Command, "SET ") || s.Command == "RESET ALL" || a.previous != nil && strings.HasSuffix(a.previous.last().Command, " ALL")
	if a.Kind == "set" && sets && s.Fatal && len(s.Results) == 0 && (s.End == "closed" || s.End == "reset") { // P117
		c.known("P14", a, "a refused SET ends its session")
		return
	}
	c.judge(promise, len(s.End) == 1 && !s.Fatal || gone, a, "the session ends after "+s.Code)
}

// checkEnding judges an error that ends a session outside a transaction block, and says that nothing was committed.
func (c *checker) checkEnding(a *action, s *step) {
	switch {
	case strings.Contains(s.Message, "paused, and shutting down"): // a drain refuses what a pause has held
		own, _ := c.faultsDuring(a, s)
		drained := slices.Contains(own, "drain") || slices.Contains(own, "finish")
		paused := slices.ContainsFunc(c.Faults, func(f *fault) bool {
			return (among(f.Name, "bounce pause-all restart-all switchover") && f.Node < 0 || strings.HasPrefix(f.Detail, "PAUSE") && f.Node == a.Node) && f.From < s.Done && f.To > s.Sent
		})
		c.judge("P103", drained && paused, a, "it is refused for a pause and a drain, though there were not both")
	case strings.Contains(s.Message, "has not run"):
		c.judge("P49", c.lostState(a.previous), a, s.Code+" for lost state, though the previous request lost no backend of its own", a.previous)
	case !slices.ContainsFunc(a.tokens(), wasSent):
		c.judge("P49", false, a, "a statement that was not sent gets "+s.Code+", not 08001")
	case s.Code == "57P01": // the server's own word that it has ended the statement's transaction
		c.judge("P49", slices.ContainsFunc(a.tokens(), wasLast), a, "57P01, though the statement's backend was not lost")
	case a.Pin != nil: // it may have made its state
		c.judge("P49", slices.ContainsFunc(a.tokens(), wasLast), a, s.Code+", though the statement's backend was not lost")
	default: // a read of a lost convoy is sent again, and a relay that breaks that link may not have seen it
		own, _ := c.faultsDuring(a, s)
		unseen := a.Kind == "look" && wasLast(s.Token) && slices.ContainsFunc(own, func(name string) bool { return among(name, "cut sever flaky") })
		c.judge("P49", slices.ContainsFunc(a.tokens(), wasLeftOpen) || unseen, a, s.Code+" for a statement that was not waiting for its Sync")
	}
}

// lostState reports whether an action did not share its transaction, and its link ended before it carried another.
// A node may answer RESET ALL or DISCARD ALL itself in between.
func (c *checker) lostState(a *action) bool {
	for a != nil && strings.HasSuffix(a.last().Command, " ALL") && a.Kind == "set" && !wasSent(a.last().Token) {
		a = a.previous
	}
	return a != nil && !c.shares(a) && slices.ContainsFunc(a.tokens(), wasLast)
}
