package batch

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

// town is a node's queues in front of a server whose cores are shared evenly. Its figures are a model's.
type town struct {
	queues, cores         int
	rate                  float64 // rows a second, which the queues get by Zipf's law
	quietRate             float64 // of one further queue, if any
	fixed, perRow, commit time.Duration
}

// period is what a town has done in some time.
type period struct {
	rows, mostFlights int
	latency, work     time.Duration   // sums
	quiet             []time.Duration // the latencies of that queue's rows
}

func (p period) meanLatency() time.Duration { return p.latency / time.Duration(max(1, p.rows)) }

type trip struct {
	queue                *Queue[int]
	rows                 []Entry[int]
	began, left, workEnd time.Duration
}

const periodLength = 500 * time.Millisecond

// run returns so many periods. In the given one, the server does nothing.
func (m town) run(count, stalled int) []period {
	const tick = 50 * time.Microsecond
	var (
		work                 WorkMeter
		trips                []*trip
		due, quietDue, delay time.Duration
		random               = rand.New(rand.NewPCG(1, 1))
		zipf                 = rand.NewZipf(random, 1.01, 1, uint64(m.queues-1))
	)
	queues, periods := make([]Queue[int], m.queues+1), make([]period, count)
	for i := range queues {
		queues[i] = Queue[int]{Worth: 20, MaxFlights: 100, Server: Server{Share: 1, Crowding: 1}, meter: meter{Slow: 25 * time.Millisecond}}
	}
	for now := tick; now < time.Duration(count)*periodLength; now += tick {
		p := &periods[now/periodLength]
		for ; due < now; due += seconds(random.ExpFloat64() / m.rate) {
			queues[zipf.Uint64()].Add(Entry[int]{Arrived: now, Pause: longPause})
		}
		for ; m.quietRate > 0 && quietDue < now; quietDue += seconds(random.ExpFloat64() / m.quietRate) {
			queues[m.queues].Add(Entry[int]{Arrived: now, Pause: longPause})
		}
		if now%(200*time.Millisecond) == 0 { // a woken process waits for a turn of each that is ahead of it
			delay += (min(time.Duration(running(trips)/m.cores)*time.Millisecond, 4*delay+2*time.Millisecond) - delay) / 4
		}
		for i := range queues {
			q := &queues[i]
			q.Work, q.Server.Delay = work.Work(), delay
			if start, _ := q.Start(now); start {
				rows, _ := q.Take(nil, now)
				trips = append(trips, &trip{queue: q, rows: rows, began: now, left: m.fixed + time.Duration(len(rows))*m.perRow})
			}
		}
		if p.mostFlights = max(p.mostFlights, len(trips)); int(now/periodLength) != stalled {
			p.work += m.serve(trips, now, tick)
		}
		trips = slices.DeleteFunc(trips, func(t *trip) bool {
			if t.left > 0 || now < t.workEnd+m.commit {
				return false
			}
			for _, e := range t.rows {
				if p.rows, p.latency = p.rows+1, p.latency+now-e.Arrived; t.queue == &queues[m.queues] {
					p.quiet = append(p.quiet, now-e.Arrived)
				}
			}
			r := Report{Rows: len(t.rows), Sent: len(t.rows), Took: now - t.began, Worked: t.workEnd - t.began}
			work.Record(r, t.queue.Worth, t.queue.Finish(r, now), now)
			return true
		})
	}
	return periods
}

func running(trips []*trip) (n int) {
	for _, t := range trips {
		if t.left > 0 {
			n++
		}
	}
	return n
}

// serve gives the trips their part of a tick, and returns the sum.
func (m town) serve(trips []*trip, now, tick time.Duration) time.Duration {
	running := running(trips)
	all := tick * time.Duration(min(m.cores, running))
	for _, t := range trips {
		if t.left > 0 {
			t.left, t.workEnd = t.left-all/time.Duration(running), now+tick
		}
	}
	return all
}

func TestManyQueuesLeaveTheServerRoom(t *testing.T) {
	m := town{queues: 12, cores: 8, rate: 40_000, fixed: 650 * time.Microsecond, perRow: 40 * time.Microsecond, commit: time.Millisecond}
	p := m.run(2, -1)[1]
	if cores := float64(p.work) / float64(periodLength); cores > 3 || p.meanLatency() > 10*time.Millisecond { // the rows alone take 1.6
		t.Errorf("they take %.1f cores, and a row %v", cores, p.meanLatency())
	}
}

func TestFloodLeavesAQuietQueueItsLatency(t *testing.T) {
	p99 := func(flood float64) time.Duration {
		m := town{queues: 2, cores: 8, rate: flood, quietRate: 200, fixed: 400 * time.Microsecond, perRow: 20 * time.Microsecond, commit: time.Millisecond}
		quiet := slices.Sorted(slices.Values(m.run(2, -1)[1].quiet))
		return quiet[len(quiet)*99/100]
	}
	alone, flooded := p99(1), p99(300_000)
	if t.Log(alone, flooded); flooded > 2*alone {
		t.Error("its rows wait for the flood's sake")
	}
}

func TestStallDrawsInFewBackends(t *testing.T) {
	m := town{queues: 1, cores: 8, rate: 40_000, fixed: 650 * time.Microsecond, perRow: 40 * time.Microsecond, commit: time.Millisecond}
	if p := m.run(3, 2); p[2].mostFlights > p[1].mostFlights+8 {
		t.Errorf("%d flushes at once became %d", p[1].mostFlights, p[2].mostFlights)
	}
}

func TestNoSlowStateOutlastsAStall(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		micros := func(least, doublings int) time.Duration {
			return time.Duration(least<<random.IntN(doublings+1)) * time.Microsecond
		}
		m := town{queues: 1 << random.IntN(5), cores: 2 << random.IntN(4), fixed: micros(200, 2), perRow: micros(40, 5), commit: micros(100, 6)}
		m.rate = (0.05 + 0.6*random.Float64()) * float64(m.cores) / m.perRow.Seconds()
		p := m.run(13, 2)
		if before, after := p[1].meanLatency(), p[12].meanLatency(); p[12].rows == 0 || after > before*3/2+3*time.Millisecond {
			t.Errorf("%+v: a row took %v before the stall, and %v long after it", m, before, after)
		}
	}
}

func TestFirstRowOfAWaveWaitsForTheOthers(t *testing.T) {
	const wave, gap = 200, 40 * time.Millisecond
	q := Queue[int]{Worth: 20, MaxFlights: 8, Server: Server{Share: 1, Crowding: 1}, Work: Work{Backends: 8, Fixed: 1, Rows: 2000}}
	q.Slow = 25 * time.Millisecond
	for now := gap; now < 10*gap; now += gap {
		q.Add(Entry[int]{Arrived: now})
		if start, _ := q.Start(now); start && now > gap {
			t.Fatalf("it leaves alone at %v", now)
		}
		for range wave - 1 {
			q.Add(Entry[int]{Arrived: now})
		}
		rows, _ := q.Take(nil, now+time.Millisecond)
		q.Finish(Report{Rows: len(rows), Sent: len(rows), Took: gap / 2, Worked: gap / 4}, now+gap*3/4)
	}
}
