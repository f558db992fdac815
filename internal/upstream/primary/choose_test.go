package primary

import (
	"cmp"
	"encoding/json"
	"fmt"
	"reflect"
	"strings"
	"testing"
	"time"
)

// parseReport reads "host:state", and then any of these after commas: run=, tl=, lsn=, of= (a cluster), witnessed, ordered, stuck,
// applied=, torn, and the last transaction's outcome.
func parseReport(text string, now time.Time) Report {
	words := strings.Split(text, ",")
	address, state, _ := strings.Cut(words[0], ":")
	r := Report{Run: Run{Place: Place{Address: address}}, Asked: now}
	r.State = map[string]State{"silent": Silent, "late": Late, "standby": Standby, "readonly": ReadOnly, "writable": Writable}[state]
	if !r.answers() {
		return r
	}
	r.Run, r.LSN, r.Answered, r.Born = Run{Place{address, "home", 1}, address}, 100, now, now
	for _, word := range words[1:] {
		switch name, value, _ := strings.Cut(word, "="); name {
		case "run":
			r.Started = value
		case "of":
			r.System = value
		case "tl":
			_, _ = fmt.Sscan(value, &r.Timeline)
		case "lsn":
			_, _ = fmt.Sscan(value, &r.LSN)
		case "applied":
			_, _ = fmt.Sscan(value, &r.Replay.Applied)
			r.Replay.Received = r.LSN
		case "resumed":
			_, _ = fmt.Sscan(value, &r.Resumed.LSN)
		case "torn":
			r.Torn = true
		case "streams":
			r.Streams = true
		case "committed", "aborted":
			r.Outcomes = Outcomes{1000, name[:1]}
		default:
			r.Witnessed, r.Ordered, r.Stuck = name == "witnessed" || name == "ordered", name == "ordered", name == "stuck"
		}
	}
	r.Resumed.LSN = cmp.Or(r.Resumed.LSN, r.LSN)
	r.Resumed.XID = r.Resumed.LSN
	return r
}

// Each line is a roll call, three seconds after the last, and then the host to use or a part of the objection.
var stories = map[string]string{
	"a start": `
		a:writable b:silent => no answer from b
		paused a:writable b:silent => no answer from b
		a:writable b:standby => a`,
	"a start on a peer's word": `
		a:writable,witnessed b:silent => a`,
	"a peer's word beside an old primary": `
		a:writable b:writable,tl=2 => both take writes
		a:writable b:writable,tl=2,witnessed => b`,
	"a peer's word against a later primary": `
		a:writable,witnessed b:writable,tl=2 => both take writes
		a:writable,witnessed b:silent => so did b`,
	"a peer's word against the node's own commits": `
		a:writable b:standby => a
		a:silent b:writable,tl=2,lsn=50,witnessed => lacks commits
		a:silent b:writable,tl=2,lsn=50,ordered => b`,
	"a start beside a fenced primary on which autovacuum has committed": `
		a:readonly,committed b:writable,tl=2,aborted => b`,
	"the same commit on the primary that a node is leaving": `
		a:writable b:standby => a
		a:readonly,committed b:writable,tl=2,aborted => lacks rows`,
	"a standby with the start of a record": `
		a:writable b:standby c:standby => a
		a:silent b:writable,tl=2,applied=100 c:standby,lsn=150,applied=100,torn => b`,
	"one whose replay may be held up": `
		a:writable b:standby c:standby => a
		a:silent b:writable,tl=2,applied=100 c:standby,lsn=150,applied=100 => lacks rows`,
	"a failover": `
		a:writable b:standby c:silent => no answer from c
		use=a a:writable b:standby c:silent => a
		a:silent b:writable,tl=2 c:silent => b
		a:writable,run=again b:writable,tl=2 c:silent => b
		fenced a:writable,run=again b:silent c:silent => is on timeline 1`,
	"a failover that loses commits": `
		a:writable b:standby => a
		a:silent b:writable,tl=2,lsn=50 => lacks commits
		fenced a:silent b:writable,tl=2,lsn=50 => b`,
	"a late primary": `
		a:writable b:standby => a
		fenced a:late b:writable,tl=2,lsn=99 => connect-timeout
		fenced a:silent b:writable,tl=2,lsn=99 => b`,
	"a drill": `
		a:writable b:standby => a
		a:writable b:writable,tl=2 => has been promoted
		a:writable b:writable,tl=2 => both take writes
		fenced a:silent b:writable,tl=2 => no answer from a
		fenced a:writable b:silent => so did b
		a:writable b:standby,run=unrebuilt,tl=2 => lacks rows
		a:writable b:standby,run=rebuilt => a`,
	"a drill that the operator dismisses": `
		a:writable b:writable,tl=2 => both take writes
		use=a a:writable b:writable,tl=2 => a
		fenced a:silent b:writable,tl=2 => beside the primary
		a:writable,run=again b:writable,tl=2 => a`,
	"a fence that comes late in a pause": `
		a:writable b:standby => a
		paused a:writable b:writable,tl=2 => has been promoted
		paused a:writable b:writable,tl=2 => has been promoted
		a:silent b:writable,tl=2 => b`,
	"a fence that comes late for a primary without its standby": `
		a:writable b:standby => a
		a:writable,stuck b:writable,tl=2 => has been promoted
		a:writable,stuck b:writable,tl=2 => has been promoted
		a:silent b:writable,tl=2 => b`,
	"an old or empty disk": `
		fenced a:writable,lsn=50 b:standby => lacks rows
		fenced a:writable,of=empty b:standby => lacks rows
		fenced a:writable b:readonly,tl=2 => lacks rows`,
	"an old disk whose log grows": `
		a:writable,lsn=50 b:standby => lacks rows
		a:writable,lsn=200 b:standby => lacks rows
		a:writable,lsn=200,witnessed b:standby => lacks rows
		fenced a:writable,lsn=200 b:silent => lacks rows
		a:writable,lsn=200 b:standby,run=rebuilt,lsn=200 => a`,
	"a restore that is seen in recovery": `
		a:writable b:standby => a
		a:standby,run=restored,lsn=40 b:standby => <nil>
		a:writable,run=restored,tl=2,lsn=50 b:standby => lacks rows`,
	"a failover and its return, both unseen": `
		a:writable b:standby,lsn=50 => a
		a:writable,run=back,tl=3,lsn=60 b:standby,run=apart,tl=3,lsn=110 => lacks rows
		a:writable,run=again,tl=4,lsn=60,streams b:standby,run=rebuilt,tl=4,lsn=60,streams => a
		a:writable,run=third,tl=6,lsn=200,resumed=60,streams b:standby,run=old,tl=4,lsn=110,streams => lacks rows
		a:writable,run=fourth,tl=7,lsn=200,resumed=60,streams b:standby,run=new,tl=7,lsn=190,streams => a`,
	"a standby that has not followed": `
		a:writable,tl=2 b:standby,lsn=90 => a
		a:writable,tl=2,lsn=120 b:standby,lsn=110 => a
		a:silent b:writable,tl=3,lsn=110 => b
		a:standby,run=stuck,tl=2,lsn=105 b:writable,tl=3,lsn=110 => b
		a:writable,run=stuck,tl=4,lsn=105 b:silent => not seen to follow`,
	"a false upstream-fenced": `
		fenced a:writable b:silent => a
		fenced a:silent b:writable => b
		fenced a:writable,run=again,lsn=200 b:silent => has left it`,
	"another cluster": `
		a:writable b:readonly,of=new => a
		a:silent b:writable,of=new => PAUSE the node
		paused a:silent b:writable,of=new => b
		paused a:writable,run=again b:silent => left its cluster`,
}

func TestChoose(t *testing.T) {
	for name, story := range stories {
		var m Memory
		now := time.Unix(1e9, 0).UTC()
		for line := range strings.Lines(strings.TrimSpace(story)) {
			now = now.Add(3 * time.Second)
			call, want, _ := strings.Cut(strings.TrimSpace(line), " => ")
			var orders Orders
			var reports []Report
			for word := range strings.FieldsSeq(call) {
				if named, is := strings.CutPrefix(word, "use="); is {
					orders.Named = named
				} else if strings.Contains(word, ":") {
					reports = append(reports, parseReport(word, now))
				}
				orders.Fenced, orders.Paused = orders.Fenced || word == "fenced", orders.Paused || word == "paused"
			}
			before := handOver(t, m)
			choice := Choose(m, reports, orders)
			if !reflect.DeepEqual(handOver(t, m), before) {
				t.Errorf("%s: %s: the memory that it was given has changed", name, call)
			}
			m = handOver(t, choice.Memory)
			if choice.Evidence != "" {
				last := Commit{Position: Position{m.Timeline, 100}, Horizon: 100}
				m.Progress = Progress{Seen: last, Confirmed: last, Alive: now}
			}
			if chosen := len(want) == 1; chosen != (choice.Evidence != "") || chosen && m.Address != want || !chosen && !strings.Contains(fmt.Sprint(choice.Objection), want) {
				t.Errorf("%s: %s: want %s, got %s, as %s", name, call, want, m.Address, cmp.Or(string(choice.Evidence), fmt.Sprint(choice.Objection)))
			}
		}
	}
}

// handOver returns m as an upgrade passes it on.
func handOver(t *testing.T, m Memory) (next Memory) {
	text, err := json.Marshal(m)
	if err == nil {
		err = json.Unmarshal(text, &next)
	}
	if err != nil {
		t.Fatal(err)
	}
	return next
}
