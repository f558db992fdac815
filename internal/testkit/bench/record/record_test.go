package record

import (
	"reflect"
	"testing"
	"time"
)

const ms = time.Millisecond

func TestEncodingKeepsEveryField(t *testing.T) {
	want := &Log{Start: time.Unix(1e9, 0).UTC(), End: time.Second, Interval: 5 * ms, Clients: []Client{{
		ID: 7, Next: 20 * ms, Connects: []Connect{{At: -ms, Node: 2}},
		Attempts: Attempts{
			{Due: ms, Sent: 2 * ms, Done: 3 * ms, Value: 1 << 40, Flags: Seen, Node: 2},
			{Due: 6 * ms, Sent: 6 * ms, Done: 9 * ms, Outcome: Failed, Code: CodeOf("23505"), Flags: Foreign},
			{Due: 11 * ms, Sent: 11 * ms, Done: time.Hour, Outcome: Uncertain},
			{Due: 16 * ms, Sent: time.Hour, Done: time.Hour + time.Microsecond, Outcome: Skipped},
		},
	}}}
	data, err := want.Encode()
	if err != nil {
		t.Fatal(err)
	}
	if got, err := Decode(data); err != nil || !reflect.DeepEqual(got, want) {
		t.Errorf("decoded %+v, %v; want %+v", got, err, want)
	}
	for cut := range data {
		if _, err := Decode(data[:cut]); err == nil {
			t.Fatalf("a record cut to %d bytes was accepted", cut)
		}
	}
}

// stalledLog has an attempt due every 10 ms. Each takes 1 ms, but the second takes 100.
func stalledLog() *Log {
	c := Client{Next: time.Second}
	var free time.Duration
	for due := time.Duration(0); due < time.Second; due += 10 * ms {
		a := Attempt{Due: due, Sent: max(due, free)}
		if a.Done = a.Sent + ms; due == 10*ms {
			a.Done = a.Sent + 100*ms
		}
		c.Attempts, free = append(c.Attempts, a), a.Done
	}
	return &Log{End: time.Second, Interval: 10 * ms, Clients: []Client{c}}
}

func TestAStallIsChargedToTheAttemptsBehindIt(t *testing.T) {
	s := Summarize(stalledLog(), 0, time.Second, nil)
	if s.Rate() != 100 || s.Latency(50) != ms || s.Latency(95) < 50*ms {
		t.Errorf("rate %v, p50 %v, p95 %v; want 100, 1ms and over 50ms", s.Rate(), s.Latency(50), s.Latency(95))
	}
}

func TestOnlyTheSendersOwnDelayIsLateness(t *testing.T) {
	l := stalledLog()
	if late := Summarize(l, 0, time.Second, nil).Lateness(100); late != 0 {
		t.Errorf("attempts that waited only for a reply were %v late", late)
	}
	a := &l.Clients[0].Attempts[50]
	a.Sent, a.Done = a.Sent+2*ms, a.Done+2*ms
	if late := Summarize(l, 0, time.Second, nil).Lateness(100); late != 2*ms {
		t.Errorf("an attempt that was sent 2ms late counts as %v late", late)
	}
}

func TestAnExcludedAttemptTakesItsBacklogWithIt(t *testing.T) {
	s := Summarize(stalledLog(), 0, time.Second, func(token Token, _ *Attempt) bool { return token.Index() == 1 })
	if s.Succeeded != 100 || s.Latency(100) != ms {
		t.Errorf("%d succeeded, the slowest in %v; want 100 and 1ms", s.Succeeded, s.Latency(100))
	}
}

func TestAttemptsNeverSentCountAsSlow(t *testing.T) {
	l := stalledLog()
	l.Clients[0].Attempts, l.Clients[0].Next = l.Clients[0].Attempts[:1], 10*ms
	if p50 := Summarize(l, 0, time.Second, nil).Latency(50); p50 < 400*ms {
		t.Errorf("p50 is %v for a client that stopped after one attempt", p50)
	}
}
