package main

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"
)

type checker struct {
	*record // of one upstream
	*tables
	*verdict
	attempts      map[int]attempt
	committers    map[int]*action    // by transaction ID; nil if several actions share it
	winners       map[string]*action // by table and key of a claim
	series        map[string][]numbered
	trails        map[int][]attempt // each task's stored updates, in order
	deletes       map[int][]attempt
	upserts       map[int][]attempt
	writers       map[string][]attempt // by table and hot key
	moments       map[[2]int]*action   // by transaction ID and now()
	sightings     map[int][]sighting
	lostBy        map[int]time.Duration // by session, when a commit that it has seen was surely gone
	tokensVisible bool                  // the relays saw every stored token, so one that they did not see was not sent
}

type verdict struct {
	judged, broken, totals, failures, kinds, merged map[string]int
	limits                                          map[string]int // by promise, and what happened
	examples                                        map[string][]string
}

func either(condition bool, yes, no string) string {
	if condition {
		return yes
	}
	return no
}

// among reports whether a name is one of some words.
func among(name, words string) bool { return slices.Contains(strings.Fields(words), name) }

func (c *checker) judge(promise string, holds bool, a *action, what string, evidence ...any) {
	if c.judged[promise]++; holds {
		return
	}
	c.broken[promise]++
	c.count(c.kinds, promise+": "+what, a, evidence...)
}

// known counts a difference from a direct connection that the manual states as a limit. It fails only a strict run.
func (c *checker) known(promise string, a *action, what string) {
	c.count(c.limits, promise+": "+what, a)
}

func (c *checker) count(kinds map[string]int, kind string, a *action, evidence ...any) {
	if kinds[kind]++; kinds[kind] <= *examples {
		if a != nil {
			own, _ := c.faultsDuring(a, &step{Since: a.Steps[0].Since, Done: a.last().Done})
			evidence = append([]any{own, a}, evidence...)
		}
		c.examples[kind] = append(c.examples[kind], string(must(json.Marshal(evidence))))
	}
}

func (v *verdict) print(prefix string, kinds map[string]int) {
	for _, kind := range slices.Sorted(maps.Keys(kinds)) {
		fmt.Printf("%s%s (%d times)\n    %s\n", prefix, kind, kinds[kind], strings.Join(v.examples[kind], "\n    "))
	}
}

// check prints the verdict, and returns it.
func check(r *record) *verdict {
	v := &verdict{map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string]int{}, map[string][]string{}}
	c := v.checkUpstream(r.of(""), readTables(site.url()))
	c.checkHealth(r.of("http").Actions)
	if decodes() {
		c.checkLog()
	}
	if *upstreams {
		before := maps.Clone(v.judged)
		v.checkUpstream(r.of("side"), readTables(serverURL(sideServer)))
		v.judged["P144"], v.judged["P145"] = v.judged["P2"]-before["P2"], v.judged["P12"]-before["P12"]
		c.checkStandby(r.of("reads").Actions)
	}
	injected := map[string]int{}
	for _, f := range r.Faults {
		if f.Name != "count" && f.Name != "panic" { // those are findings
			c.judged["P66"]++
			c.judged["P109"]++
			injected[f.Name]++
		}
		if f.Judged != "" {
			c.judged[f.Judged]++
		}
		if f.Failed != "" {
			c.judge(f.Failed, false, nil, "a node failed", f)
		}
	}
	v.print("", v.kinds)
	v.print("known bug ", v.limits)
	fmt.Printf("\n%-7s %10s %10s\n", "promise", "checks", "violations")
	c.judged["P108"] += len(site.nodes)
	for _, promise := range slices.SortedFunc(maps.Keys(c.judged), func(a, b string) int { return number(a[1:]) - number(b[1:]) }) {
		fmt.Printf("%-7s %10d %10d\n", promise, c.judged[promise], c.broken[promise])
	}
	fmt.Printf("\nrows: %s\nfailed steps: %s\n%d faults: %s\n",
		must(json.Marshal(c.totals)), must(json.Marshal(c.failures)), c.judged["P109"]-c.broken["P109"], must(json.Marshal(injected)))
	fmt.Printf("writes that shared a transaction: %s\n", must(json.Marshal(c.merged)))
	fmt.Printf("known bugs, which fail a run only under -strict: %s\n", must(json.Marshal(c.limits)))
	c.printWaits()
	if !c.tokensVisible {
		fmt.Println("the relays did not see every row, so P20 and part of P49 were not judged")
	}
	if c.totals["stored by a shared transaction"] == 0 {
		try(fmt.Errorf("no row was merged, so the run shows nothing"))
	}
	return v
}

// printWaits shows how long single writes took where no fault was near. That is not judged, since it depends on the machine.
func (c *checker) printWaits() {
	waits := map[string][]int64{}
	for _, a := range c.Actions {
		if s := a.last(); a.Kind == "insert" && s.ok() {
			if own, elsewhere := c.faultsDuring(a, s); len(own) == 0 && !elsewhere {
				waits[a.Writes[0].Table] = append(waits[a.Writes[0].Table], (s.Done - s.Sent).Milliseconds())
			}
		}
	}
	for table, all := range waits {
		slices.Sort(all)
		waits[table] = []int64{all[len(all)/2], all[len(all)*99/100], all[len(all)-1]}
	}
	fmt.Printf("median, p99 and longest wait in ms: %s\n", must(json.Marshal(waits)))
}

// of returns the part of the record that concerns an upstream. A fault of another excuses nothing (P145).
func (r *record) of(upstream string) *record {
	part := &record{Windows: r.Windows, Swept: r.Swept}
	part.Actions = slices.DeleteFunc(slices.Clone(r.Actions), func(a *action) bool { return a.Upstream != upstream })
	part.Faults = slices.DeleteFunc(slices.Clone(r.Faults), func(f *fault) bool {
		return !slices.Contains(strings.Split(nodeFaults, ","), f.Name) && strings.HasPrefix(f.Name, "side") != (upstream == "side")
	})
	if upstream == "" {
		part.Defaults = r.Defaults
	}
	return part
}

func (v *verdict) checkUpstream(r *record, t *tables) *checker {
	c := &checker{r, t, v, map[int]attempt{}, map[int]*action{}, map[string]*action{}, map[string][]numbered{},
		map[int][]attempt{}, map[int][]attempt{}, map[int][]attempt{}, map[string][]attempt{}, map[[2]int]*action{},
		map[int][]sighting{}, map[int]time.Duration{}, true}
	c.index()
	for _, a := range r.Actions {
		if a.Kind != "rival" {
			c.checkReplies(a)
		}
		c.checkRows(a)
	}
	c.checkJobs()
	c.checkTallies()
	c.checkTurns()
	c.checkLocks()
	c.checkListeners()
	c.checkLooks()
	c.judge("P190", len(t.misstamped) == 0, nil, "a solo row has another's time or transaction ID", t.misstamped)
	for series, ids := range c.series {
		c.checkOrder(series, ids)
	}
	c.judge("P127", len(t.miscounted) == 0, nil, "a trigger's count differs from the stored rows", t.miscounted)
	return c
}

func (c *checker) index() {
	recorded := 0
	for _, a := range c.Actions {
		for _, w := range a.Writes {
			switch c.attempts[w.Token] = (attempt{a, w}); w.Table {
			case "job":
				c.deletes[w.Key] = append(c.deletes[w.Key], attempt{a, w})
			case "tally":
				c.upserts[w.Key] = append(c.upserts[w.Key], attempt{a, w})
			}
			if key := fmt.Sprint(w.Table, w.Key); hot(w.Table) {
				c.writers[key] = append(c.writers[key], attempt{a, w})
			}
			for _, r := range c.stored[w.Token] {
				recorded++
				c.tokensVisible = c.tokensVisible && (wasSent(w.Token) || a.Kind == "rival")
				if other, known := c.committers[r.Xmin]; known && other != a {
					c.committers[r.Xmin] = nil
				} else {
					c.committers[r.Xmin] = a
				}
				switch r.Table {
				case "claim", "fresh":
					c.winners[fmt.Sprint(r.Table, r.Key)] = a
				case "task":
					c.trails[r.Key] = append(c.trails[r.Key], make([]attempt, max(0, r.ID-len(c.trails[r.Key])))...)
					c.trails[r.Key][r.ID-1] = attempt{a, w}
				}
			}
		}
	}
	for _, rows := range c.stored {
		recorded -= len(rows)
	}
	c.judge("P14", recorded == 0, nil, "rows that nobody sent", -recorded)
}
