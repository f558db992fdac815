package fault

import (
	"testing"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/record"
	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/workload"
	"github.com/pgcarpool/pgcarpool/internal/testkit/faultlink"
)

func TestJudge(t *testing.T) {
	const s = time.Second
	uncertain := func(code string, node uint8, sent time.Duration) record.Attempt {
		return record.Attempt{Outcome: record.Uncertain, Code: record.CodeOf(code), Node: node, Sent: sent, Done: sent + s}
	}
	refused := record.Attempt{Outcome: record.Failed, Code: record.CodeOf("53300"), Node: 1, Sent: 10 * s, Done: 11 * s}
	for name, c := range map[string]struct {
		reach     reach
		attempt   record.Attempt
		route     route
		explained bool
	}{
		"sent on a cut link":             {breaksLinks, uncertain("08007", 0, 10*s), sentInFlush, true},
		"parked behind a cut link":       {breaksLinks, uncertain("08007", 0, 10*s), unsent, false},
		"parked while the primary died":  {breaksPrimary, uncertain("08007", 1, 10*s), unsent, false},
		"sent while the primary died":    {breaksPrimary, uncertain("08007", 1, 10*s), sentAlone, true},
		"sent into a partition":          {silencesLinks, uncertain("08007", 0, 10*s), unsent, true},
		"another node's link":            {breaksLinks, uncertain("08007", 1, 10*s), sentInFlush, false},
		"long after":                     {breaksLinks, uncertain("08007", 0, 20*s), sentInFlush, false},
		"before":                         {breaksLinks, uncertain("08007", 0, 5*s), sentInFlush, false},
		"bare close by a living node":    {breaksLinks, uncertain("", 0, 10*s), sentInFlush, false},
		"FATAL from a living node":       {breaksLinks, uncertain("57P01", 0, 10*s), unsent, false},
		"killed node":                    {killsNode, uncertain("", 0, 10*s), unsent, true},
		"killed after its own error":     {killsNode, uncertain("23514", 0, 10*s), sentAlone, true},
		"killed after an outage's error": {killsNode, uncertain("08007", 0, 10*s), sentAlone, false},
		"another node was killed":        {killsNode, uncertain("23514", 1, 10*s), sentAlone, false},
		"a living node left at an error": {breaksLinks, uncertain("23514", 0, 10*s), sentAlone, false},
		"told to leave":                  {drainsNode, uncertain("57P01", 0, 10*s), unsent, true},
		"dropped by a drain":             {drainsNode, uncertain("", 0, 10*s), unsent, false},
		"uncertain through a delay":      {slowsNode, uncertain("08007", 0, 10*s), sentInFlush, false},
		"refused for another node":       {killsNode, refused, unsent, false},
		"refused while the primary died": {breaksPrimary, refused, unsent, true},
	} {
		t.Run(name, func(t *testing.T) {
			w, err := workload.New(workload.Defaults())
			if err != nil {
				t.Fatal(err)
			}
			attempts := record.Attempts{{Sent: s, Done: 2 * s}, c.attempt}
			log := &record.Log{Clients: []record.Client{{Attempts: attempts, Connects: []record.Connect{{At: -s}}}}}
			events := []event{{kind: kind{name: "fault", reach: c.reach}, from: 10 * s, to: 12 * s}}
			result := judge(w, log, events, map[record.Token]route{record.NewToken(0, 1): c.route}, nil)
			if result.Clean() != c.explained {
				t.Errorf("want explained = %v, got\n%v", c.explained, result)
			}
			told := c.reach == drainsNode || c.reach == killsNode && c.attempt.Code != record.Code{}
			if told && c.explained && attempts[1].Outcome != record.Failed {
				t.Error("the audit would let a row that was turned away be stored")
			}
		})
	}
}

func TestCloseAfterAnErrorMustStoreNothing(t *testing.T) {
	const s = time.Second
	w, err := workload.New(workload.Defaults())
	if err != nil {
		t.Fatal(err)
	}
	attempts := record.Attempts{
		{Sent: s, Done: 2 * s},
		{Outcome: record.Failed, Code: record.CodeOf("08006"), Sent: 10 * s, Done: 11 * s},
		{Outcome: record.Uncertain, Sent: 11 * s, Done: 12 * s},
	}
	log := &record.Log{Clients: []record.Client{{Attempts: attempts, Connects: []record.Connect{{At: -s}}}}}
	result := judge(w, log, []event{{kind: kind{reach: breaksLinks}, from: 10 * s, to: 12 * s}}, nil, nil)
	if !result.Clean() || attempts[2].Outcome != record.Failed || !attempts[2].Code.Refusal() {
		t.Errorf("the last attempt is %v:\n%v", attempts[2].Outcome, result)
	}
}

func TestWitnessKeepsLastExchangeWithRows(t *testing.T) {
	var w witness
	link := &faultlink.Link{}
	for _, m := range []faultlink.Message{
		{Index: 0, Body: []byte(`{"token": 1}`)},
		{Index: 0},
		{Index: 1, Body: []byte(`{"token": 2} {"token": 3}`)},
		{Index: 3, Body: []byte(`{"token": 4}`)},
		{Index: 0, Dir: faultlink.ToClient, Body: []byte(`{"token": 5}`)},
		{Index: 0},
	} {
		m.Link = link
		w.observe(m)
	}
	if got := w.lastSent(); len(got) != 3 || got[2] == unsent || got[3] == unsent || got[4] == unsent {
		t.Errorf("last sent: %v, want tokens 2 to 4", got)
	}
}

func TestFillDiskNeedsItsOwnFileSystem(t *testing.T) {
	dir := t.TempDir()
	if err := checkOwnFileSystem(dir); err == nil {
		t.Errorf("would fill the file system that holds %s", dir)
	}
}

func TestMeasureLoss(t *testing.T) {
	const ms, kill = time.Millisecond, 8 * time.Second
	at := func(node uint8, outcome record.Outcome, done time.Duration) record.Attempt {
		return record.Attempt{Node: node, Outcome: outcome, Due: done - ms, Done: done}
	}
	on := func(node uint8, attempts ...record.Attempt) record.Client {
		return record.Client{Connects: []record.Connect{{Node: node}}, Attempts: attempts}
	}
	loss, err := measureLoss(&record.Log{End: LossEnd, Clients: []record.Client{
		on(0, at(0, record.Uncertain, kill+ms), at(1, record.Acked, kill+300*ms)),
		on(0, at(0, record.Uncertain, kill+ms)),
		on(1, at(1, record.Uncertain, kill+ms)),
	}})
	if err != nil {
		t.Fatal(err)
	}
	if loss.Displaced != 2 || loss.Stranded != 1 || loss.Bystanders != 1 || loss.SlowestReturn != 299*ms {
		t.Errorf("got %+v", *loss)
	}
}

// A crash with no standby ends clients whose rows wait in the node, also after a flush that was rolled back.
func TestDismissalIsExcusedOnlyForARowThatIsNotStored(t *testing.T) {
	for _, c := range []struct {
		route          route
		alone, excused bool
	}{{unsent, true, true}, {sentInFlush, true, true}, {sentAlone, true, false}, {unsent, false, false}, {sentInFlush, false, false}} {
		e := event{kind: kind{reach: breaksPrimary}, unproved: c.alone, to: time.Second}
		f := failure{Attempt: &record.Attempt{Outcome: record.Uncertain, Code: shuttingDown}, route: c.route}
		if e.explains(f) != c.excused || e.storesNothing(f) != c.excused {
			t.Errorf("%+v: explained %t, and audited as not stored %t", c, e.explains(f), e.storesNothing(f))
		}
	}
}

// With a synchronous standby, a failover may end only a client whose last answer no confirmed commit has followed.
func TestFailoverEndsOnlyClientsThatSawPastTheLastCommit(t *testing.T) {
	const ms = time.Millisecond
	w, err := workload.New(workload.Defaults())
	if err != nil {
		t.Fatal(err)
	}
	for name, c := range map[string]struct {
		done, readBack  time.Duration
		passed, excused bool
	}{
		"the last merged row":               {done: 104 * ms},
		"a row alone, before the last":      {done: 101 * ms, passed: true},
		"a row alone, behind it":            {done: 103 * ms, passed: true, excused: true},
		"a read before the last merged row": {done: 50 * ms, readBack: 101 * ms},
		"a read behind it":                  {done: 50 * ms, readBack: 103 * ms, excused: true},
	} {
		log := &record.Log{Clients: []record.Client{{
			Attempts:  record.Attempts{{Outcome: record.Acked, Sent: c.done - ms, Done: c.done}, {Outcome: record.Uncertain, Code: shuttingDown, Sent: 150 * ms, Done: 300 * ms}},
			ReadBacks: map[int]time.Duration{0: c.readBack}, Connects: []record.Connect{{At: -ms}},
		}, {
			ID: 1, Attempts: record.Attempts{{Outcome: record.Acked, Sent: 102 * ms, Done: 104 * ms}}, Connects: []record.Connect{{At: -ms}},
		}}}
		events := []event{{kind: kind{reach: breaksPrimary}, from: 100 * ms, lost: 110 * ms, to: 400 * ms}}
		if result := judge(w, log, events, nil, map[record.Token]bool{record.NewToken(0, 0): c.passed}); result.Clean() != c.excused {
			t.Errorf("%s:\n%v", name, result)
		}
	}
}
