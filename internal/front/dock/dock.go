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

	"github.com/pgcarpool/pgcarpool/internal/prefetch"
)

// Dock watches the sockets of docked connections.
type Dock struct {
	poller   *poller
	crew     crew
	spreader spreader
	done     chan struct{}

	mu     sync.Mutex
	berths []*Conn // by descriptor; it never shrinks
	docked int
}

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
	d := &Dock{poller: p, done: make(chan struct{})}
	d.spreader.crew, d.spreader.began = &d.crew, time.Now()
	go d.watch()
	return d, nil
}

// Close stops the Dock. No connection may be docked.
func (d *Dock) Close() {
	d.poller.stop()
	<-d.done
	d.poller.close()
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
	var pace pace
	for began := time.Now(); ; {
		events := d.poller.wait()
		if events == nil {
			return
		}
		now := time.Since(began)
		pace.look(now)
		ready = ready[:0]
		d.mu.Lock()
		for _, e := range events {
			if c := d.berths[e.fd]; c != nil {
				prefetch.Load(prefetch.Of(&c.state), prefetch.Of(&c.heard))
			}
		}
		for _, e := range events {
			// An event may be left from a descriptor's last owner. That only costs the new one a look.
			if c := d.berths[e.fd]; c != nil {
				pace.note(now - c.heard)
				if c.heard = now; c.notice(e) {
					ready = append(ready, c)
				}
			}
		}
		d.mu.Unlock()
		d.serve(ready)
		clear(ready)
		if left := now + pace.rest() - time.Since(began); left > 0 && len(events) <= 2*gathered {
			d.poller.rest(left)
		}
	}
}

// serve does a look's work itself if that is little, since waking a thread for it would cost as much.
func (d *Dock) serve(ready []*Conn) {
	if len(ready) > 2*gathered {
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
