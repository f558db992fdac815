// Package dock serves many busy connections on a few goroutines.
//
// A goroutine for each connection is woken twice for each request, often on a sleeping thread, and its read
// first finds nothing. That is a good part of what a merged row costs. So a connection whose requests need no
// blocking can be docked: its socket leaves the runtime's poller for the dock's, and a small crew does its
// work. Its own goroutine sleeps until that work needs it again.
package dock

import (
	"fmt"
	"sync"
	"time"
)

// Dock watches the sockets of docked connections.
type Dock struct {
	poller   *poller
	crew     crew
	spreader spreader
	done     chan struct{}
	began    time.Time

	glances struct {
		mu    sync.Mutex // Close keeps it
		last  time.Duration
		sight sight
	}

	mu     sync.Mutex
	berths []*Conn // by descriptor; it never shrinks
	docked int
}

// mostEvents is how many one look takes.
const mostEvents = 256

// glanceEvery is the least time between two glances.
const glanceEvery = 200 * time.Microsecond

// event says that a socket has input, or has been closed by its peer.
type event struct {
	fd     int
	hungUp bool
}

// New returns a running Dock.
func New() (*Dock, error) {
	p, err := newPoller()
	if err != nil {
		return nil, fmt.Errorf("make a poller for clients: %w", err)
	}
	d := &Dock{poller: p, done: make(chan struct{}), began: time.Now()}
	d.crew.glance, d.spreader.crew, d.spreader.began = d.glance, &d.crew, d.began
	go d.watch()
	return d, nil
}

// Close stops the Dock. No connection may be docked.
func (d *Dock) Close() {
	d.glances.mu.Lock()
	d.poller.close()
	<-d.done
	d.crew.close()
}

// Len returns the number of docked connections.
func (d *Dock) Len() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.docked
}

func (d *Dock) watch() {
	defer close(d.done)
	var ready []*Conn
	for {
		events := d.poller.wait()
		if events == nil {
			return
		}
		ready = d.hear(events, ready[:0])
		d.serve(ready)
		clear(ready)
	}
}

// hear takes the events of a look. It appends the connections that the caller must have served.
func (d *Dock) hear(events []event, ready []*Conn) []*Conn {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, e := range events {
		// An event may be left from a descriptor's last owner. That only costs the new one a look.
		if c := d.berths[e.fd]; c != nil && c.notice(e) {
			ready = append(ready, c)
		}
	}
	return ready
}

// glance is the look of a crew that has a backlog, and appends the connections that the caller must serve. The runtime runs watch only on a thread
// that has nothing to do. So all replies would go out first, then all requests be read, and then the node would idle until the server has answered.
func (d *Dock) glance(ready []*Conn) []*Conn {
	g := &d.glances
	if !g.mu.TryLock() {
		return ready
	}
	defer g.mu.Unlock()
	now := time.Since(d.began)
	for due := now-g.last >= glanceEvery; due; { // it leaves none, since a look that comes during another may find nothing
		events := d.poller.look(&g.sight)
		g.last, ready, due = now, d.hear(events, ready), len(events) == mostEvents
	}
	return ready
}

// serve does a look's work itself if that is little, since waking a thread for it would cost as much.
func (d *Dock) serve(ready []*Conn) {
	if len(ready) > 3*shift {
		d.crew.add(ready...)
		return
	}
	serveAll(ready)
}

func (d *Dock) add(c *Conn) error {
	d.mu.Lock()
	d.berths = append(d.berths, make([]*Conn, max(0, c.fd+1-len(d.berths)))...)
	d.berths[c.fd], d.docked = c, d.docked+1
	d.mu.Unlock()
	return d.poller.add(c.fd)
}

func (d *Dock) remove(c *Conn) {
	d.poller.remove(c.fd)
	d.mu.Lock()
	defer d.mu.Unlock()
	d.berths[c.fd], d.docked = nil, d.docked-1
}
