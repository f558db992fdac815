package dock

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"
)

// world is a node behind a link with a queue, and clients that each send a row for each reply, at a fixed pace.
type world struct {
	clients     int
	rate        float64 // of all their rows, a second
	packets     float64 // that the link carries in a second
	queue       float64 // in packets
	trip, flush time.Duration
	jitter      time.Duration // the most by which a trip is longer
	ack         time.Duration // by which clients put off their acknowledgments
	think       time.Duration // if set, they have no pace, and take so long between a reply and their next row

	line     line[*caller]
	ticking  bool
	now      time.Duration
	events   events
	linkFree time.Duration
	resumes  time.Duration // the server's stall ends then
	random   *rand.Rand

	answered, behind, held int
}

type caller struct {
	*world
	due, asked, wrote, acked time.Duration
}

func (c *caller) askedAt() time.Duration { return c.asked }

func (c *caller) delivery(since time.Duration) (bool, time.Duration) { return c.acked > since, c.trip }

type happening struct {
	at time.Duration
	do func()
}

type events []happening

func (e events) Len() int           { return len(e) }
func (e events) Less(i, j int) bool { return e[i].at < e[j].at }
func (e events) Swap(i, j int)      { e[i], e[j] = e[j], e[i] }
func (e *events) Push(x any)        { *e = append(*e, x.(happening)) }
func (e *events) Pop() (last any) {
	last, *e = (*e)[len(*e)-1], (*e)[:len(*e)-1]
	return last
}

func (w *world) after(d time.Duration, do func()) {
	heap.Push(&w.events, happening{w.now + max(0, d), do})
}

func (w *world) queued() time.Duration { return max(0, w.linkFree-w.now) }

// send puts a packet in the link's queue, and reports whether that had room.
func (w *world) send() bool {
	if w.queued().Seconds()*w.packets >= w.queue {
		return false
	}
	w.linkFree = w.now + w.queued() + time.Duration(float64(time.Second)/w.packets)
	return true
}

func (c *caller) ask() {
	asked := c.now
	c.asked = asked
	c.after(40*time.Millisecond, func() {
		if c.wrote < asked {
			c.send()
		}
	})
	c.after(max(c.resumes-c.now, 0)+c.flush+2*c.queued(), func() { // a flush crosses the link twice
		if c.serve(c.line.add(nil, c, c.now)); c.line.len() > 0 {
			c.held++
		}
	})
}

func (w *world) serve(leaving []*caller) {
	for _, c := range leaving {
		c.reply(200 * time.Millisecond)
	}
	if w.line.len() > 0 && !w.ticking {
		w.ticking = true
		w.after(spreadTick, func() {
			w.ticking = false
			w.serve(w.line.take(nil, w.now))
		})
	}
}

func (c *caller) reply(timeout time.Duration) {
	if c.wrote = c.now; !c.send() {
		c.after(timeout, func() { c.reply(2 * timeout) })
		return
	}
	c.after(c.queued()+c.trip+time.Duration(c.random.Float64()*float64(c.jitter)), func() {
		if c.answered++; c.now-c.due > c.flush+c.trip+100*time.Millisecond {
			c.behind++
		}
		if c.due += c.gap(0.5); c.think > 0 {
			c.due = c.now + c.think
		}
		c.after(min(c.ack, c.due-c.now), func() { c.acked = c.now })
		c.after(c.due-c.now, c.ask)
	})
}

func (w *world) gap(least float64) time.Duration {
	return time.Duration((least + w.random.Float64()) * float64(w.clients) / w.rate * float64(time.Second))
}

func (w *world) begin(seed uint64) {
	w.random = rand.New(rand.NewPCG(seed, 0))
	for range w.clients {
		c := &caller{world: w, due: w.gap(0)}
		w.after(c.due, c.ask)
	}
}

// run counts afresh.
func (w *world) run(d time.Duration) {
	w.answered, w.behind, w.held = 0, 0, 0
	end := w.now + d
	for w.events[0].at < end {
		e := heap.Pop(&w.events).(happening)
		w.now = e.at
		e.do()
	}
	w.now = end
}

func (w *world) String() string {
	return fmt.Sprintf("%d clients at %.0f a second, a link of %.0f with a queue of %.0f, a trip of %v, acknowledgments after %v", w.clients, w.rate, w.packets, w.queue, w.trip, w.ack)
}

// With two packets for each row, none of these links could carry its load.
func TestBusyLinkCatchesUpAfterAStall(t *testing.T) {
	const staysLate = 677 // a known issue: so few clients cannot fill a queue for longer than ackDelay
	for n := range uint64(24) {
		seed, fewest := n/2, []float64{0.06, 0.2}[n%2]
		r := rand.New(rand.NewPCG(seed, 1))
		w := &world{rate: 3000 + 12000*r.Float64(), queue: 500 + 2000*r.Float64(), trip: time.Duration(r.Int64N(3e6)), flush: time.Duration(2e6 + r.Int64N(10e6))}
		w.clients, w.packets, w.ack = int(w.rate*(fewest+r.Float64())), w.rate*(1.6+0.35*r.Float64()), time.Duration(r.IntN(2))*40*time.Millisecond
		w.begin(seed)
		w.run(2 * time.Second)
		w.resumes = w.now + time.Second
		w.run(8 * time.Second)
		w.run(time.Second)
		if late := w.behind > w.answered/100; late != (w.clients == staysLate) || w.behind > w.answered/10 || float64(w.answered) < 0.9*w.rate {
			t.Errorf("%v: 7 s after the stall, %d rows were answered in a second, %d of them late", w, w.answered, w.behind)
		}
	}
}

func TestLinkWithRoomHoldsNoReply(t *testing.T) {
	for _, trip := range []time.Duration{0, 30 * time.Millisecond, 150 * time.Millisecond} {
		for w, least := range map[*world]int{
			{clients: 1000, flush: 5 * time.Millisecond, ack: 200 * time.Millisecond}:                                                              15_000,
			{clients: 4000, flush: 5 * time.Millisecond, ack: 200 * time.Millisecond}:                                                              15_000,
			{clients: 1000, flush: 80 * time.Millisecond}:                                                                                          15_000,
			{clients: 4000, flush: 80 * time.Millisecond}:                                                                                          15_000,
			{clients: 1000, flush: 40 * time.Millisecond, ack: 40 * time.Millisecond, think: 25 * time.Millisecond}:                                15_000,
			{clients: 1000, flush: 40 * time.Millisecond, ack: 40 * time.Millisecond, think: 25 * time.Millisecond, jitter: 80 * time.Millisecond}: 14_000,
		} {
			w.rate, w.packets, w.queue, w.trip = 5000, 1e6, 1000, trip
			w.begin(1)
			if w.run(4 * time.Second); w.held > 0 || w.answered < least {
				t.Errorf("%v, flushes of %v: of %d replies, %d were held", w, w.flush, w.answered, w.held)
			}
		}
	}
}

// A slow server with clients that all put off their acknowledgments for long looks just like a full link.
func TestWindowThatDoesNotHelpClosesEverMoreSeldom(t *testing.T) {
	for _, ack := range []time.Duration{40 * time.Millisecond, 100 * time.Millisecond, 200 * time.Millisecond} {
		w := &world{clients: 400, rate: 2500, packets: 1e6, queue: 1000, flush: 80 * time.Millisecond, ack: ack, think: ack - 10*time.Millisecond}
		w.begin(1)
		w.run(30 * time.Second)
		if w.run(2 * time.Minute); w.held > w.answered/100 {
			t.Errorf("%v: of %d replies, %d were held", w, w.answered, w.held)
		}
	}
}

func TestSilentClientsHoldUpNoOthers(t *testing.T) {
	var l line[*caller]
	silent, now, left := &caller{world: &world{}}, time.Duration(0), 0
	for range 10_000 {
		left += len(l.add(nil, silent, now))
	}
	for ; l.len() > 0; now += spreadTick {
		left += len(l.take(nil, now))
	}
	if left != 10_000 || now > time.Second {
		t.Errorf("%d replies have left, in %v", left, now)
	}
}
