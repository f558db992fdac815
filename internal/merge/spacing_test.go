package merge

import (
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// startsAfterStall returns when the rows of one series start, if they come so far apart and none can start in the first second.
func startsAfterStall(t *testing.T, rows int, apart time.Duration, start func(*place)) (starts []time.Duration) {
	t.Helper()
	starts = make([]time.Duration, rows)
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{began: time.Now(), spacing: spacing{byKey: map[seriesKey]*series{}}}
		var clients sync.WaitGroup
		for i := range rows {
			time.Sleep(apart)
			p := &place{engine: e, bell: &bell{absentSession{}, make(chan struct{}, 1)}, grain: time.Millisecond, arrived: e.now()}
			p.join()
			clients.Go(func() {
				defer p.leave()
				time.Sleep(time.Second - e.now())
				start(p)
				starts[i] = e.now()
				time.Sleep(100 * time.Millisecond) // a slow commit
				p.endAttempt(true, false)
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
		if synctest.Wait(); len(e.spacing.byKey) > 0 {
			t.Error("the series has outlasted its rows")
		}
	})
	slices.Sort(starts)
	return starts
}

func startInFlush(p *place) {
	for !p.mayStart() {
		<-p.bell.rung
	}
	p.noteSent()
}

func expectApart(t *testing.T, starts []time.Duration) {
	t.Helper()
	for i, start := range starts[1:] {
		if start-starts[i] < time.Millisecond {
			t.Fatalf("rows start at %v and %v", starts[i], start)
		}
	}
}

func TestSeriesStartsApartAndCatchesUp(t *testing.T) {
	const rows, apart = 1000, 5 * time.Millisecond
	starts := startsAfterStall(t, rows, apart, startInFlush)
	if expectApart(t, starts); starts[rows-1] > rows*apart+time.Microsecond {
		t.Errorf("the last row starts only at %v", starts[rows-1])
	}
}

func TestRowsWithBackendsStartApart(t *testing.T) {
	expectApart(t, startsAfterStall(t, 24, 5*time.Millisecond, func(p *place) { time.Sleep(p.book()) }))
}

func TestRowsThatCameTogetherDoNotWait(t *testing.T) {
	if last := slices.Max(startsAfterStall(t, 1000, 900*time.Microsecond, startInFlush)); last != time.Second {
		t.Errorf("the last row starts only at %v", last)
	}
}

func TestBacklogOfASeriesIsBounded(t *testing.T) {
	const rows, apart, eachFlush = 3000, 2 * time.Millisecond, 5 * time.Millisecond
	starts := startsAfterStall(t, rows, apart, func(p *place) {
		for !p.mayStart() {
			<-p.bell.rung
		}
		time.Sleep(eachFlush)
		p.noteSent()
	})
	if late := starts[rows-1] - rows*apart; late > 2*maxHeld*eachFlush {
		t.Errorf("the last row starts %v late", late)
	}
}

func TestClientsThatNeverRestLoseTheirDistance(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{began: time.Now(), spacing: spacing{byKey: map[seriesKey]*series{}}}
		var clients sync.WaitGroup
		for range 2 {
			time.Sleep(1300 * time.Millisecond)
			clients.Go(func() {
				c := &Client{engine: e}
				for range 100 {
					c.row.arrived = e.now()
					p := &place{engine: e, bell: &bell{absentSession{}, make(chan struct{}, 1)}, arrived: e.now(), rested: c.restedFor()}
					p.join()
					if time.Sleep(5*time.Second - e.now()); !p.mayStart() {
						startInFlush(p)
						c.heldTill = e.now()
					}
					p.noteSent()
					time.Sleep(time.Millisecond)
					p.endAttempt(true, false)
					p.leave()
				}
			})
		}
		if clients.Wait(); e.now() > 15*time.Second {
			t.Errorf("the last row ends only at %v", e.now())
		}
	})
}

// A pool sends each reading on the connection that it has had back last, whose row may just have been held.
func TestPooledReadingsKeepAnUnknownGrain(t *testing.T) {
	const rows = 20
	starts := make([]time.Duration, rows)
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{began: time.Now(), spacing: spacing{byKey: map[seriesKey]*series{}}}
		var clients sync.WaitGroup
		var heldTill instant
		for i := range rows {
			time.Sleep(1200 * time.Millisecond)
			c := &Client{engine: e, heldTill: heldTill.load()}
			c.row.arrived = e.now()
			p := &place{engine: e, bell: &bell{absentSession{}, make(chan struct{}, 1)}, arrived: e.now(), rested: c.restedFor()}
			p.join()
			clients.Go(func() {
				defer p.leave()
				time.Sleep(4*time.Second + time.Duration(i) - e.now())
				if startInFlush(p); i > 0 {
					heldTill.store(e.now())
				}
				starts[i] = e.now()
				p.endAttempt(true, false)
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
	})
	for i, start := range starts[1:] {
		if start-starts[i] < time.Second {
			t.Fatalf("rows start at %v and %v", starts[i], start)
		}
	}
}

type patientSession struct{ absentSession }

func (patientSession) Gone() bool { return false }

func TestRowThatIsHeldDelaysNoOtherDevice(t *testing.T) {
	const ms = time.Millisecond
	synctest.Test(t, func(t *testing.T) {
		e := &Engine{began: time.Now(), ctx: t.Context(), spacing: spacing{byKey: map[seriesKey]*series{}}}
		var clients sync.WaitGroup
		// The first reading stalls, so its device's next is held until 3 s.
		for _, reading := range []struct {
			device            uint64
			comes, may, wants time.Duration
		}{{1, 100 * ms, 2000 * ms, 2000 * ms}, {1, 1200 * ms, 2100 * ms, 3000 * ms}, {2, 2500 * ms, 2500 * ms, 2500 * ms}} {
			time.Sleep(reading.comes - e.now())
			c := e.NewClient(patientSession{})
			c.waiter.begin(e.now(), time.Minute)
			for _, key := range []seriesKey{{wide: true}, {rest: reading.device}} {
				c.row.places = append(c.row.places, &place{engine: e, bell: &c.waiter.bell, key: key, arrived: e.now()})
				c.row.places[len(c.row.places)-1].join()
			}
			slices.SortFunc(c.row.places, inOneOrder)
			if reading.device == 2 {
				c.row.places[1].grain, c.row.places[1].space = time.Millisecond, time.Millisecond // as among many devices
			}
			clients.Go(func() {
				time.Sleep(reading.may - e.now())
				if !c.awaitTurn() || e.now() != reading.wants {
					t.Errorf("%+v starts at %v", reading, e.now())
				}
				for _, p := range c.row.places {
					p.noteSent()
					p.endAttempt(true, false)
					p.leave()
				}
			})
		}
		clients.Wait()
		time.Sleep(time.Second)
	})
}
