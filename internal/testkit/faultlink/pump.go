package faultlink

import (
	"encoding/binary"
	"io"
	"net"
	"slices"
	"sync"
	"time"
)

const (
	headerSize = 5
	readSize   = 64 << 10 // most flushes arrive in one or two reads
	maxDelayed = 256      // writes held by SetDelay before the sender is pushed back
)

// pump carries one direction of a link. Messages that arrive together and meet
// no fault leave in one write.
type pump struct {
	link  *Link
	dir   Direction
	to    *net.TCPConn
	index int // of the next message

	delayed     chan delayedWrite
	undelivered sync.WaitGroup // counts delayed writes
}

type delayedWrite struct {
	due  time.Time
	data []byte
}

func newPump(l *Link, dir Direction, to *net.TCPConn) *pump {
	return &pump{link: l, dir: dir, to: to, delayed: make(chan delayedWrite, maxDelayed)}
}

func (p *pump) run(from io.Reader, framed bool) {
	go p.deliverDelayed()
	defer close(p.delayed)

	var buf []byte
	for {
		buf = slices.Grow(buf, readSize)
		n, err := from.Read(buf[len(buf):cap(buf)])
		buf = buf[:len(buf)+n]
		if err != nil || !framed {
			p.send(buf)
			buf = buf[:0]
		} else if used := p.forward(buf); used > 0 {
			buf = buf[:copy(buf, buf[used:])]
		}
		if err != nil {
			p.undelivered.Wait()
			p.link.awaitResume()
			_ = p.to.CloseWrite()
			return
		}
	}
}

// forward handles the whole messages at the start of buf and returns their size.
func (p *pump) forward(buf []byte) int {
	sent, end := 0, 0
	for len(buf)-end >= headerSize {
		start := end
		size := max(headerSize, 1+int(binary.BigEndian.Uint32(buf[start+1:])))
		if size > len(buf)-start {
			break
		}
		end += size
		if action := p.judge(buf[start:end]); action != (Action{}) {
			p.send(buf[sent:start])
			p.apply(action, buf[start:end])
			sent = end
		}
	}
	p.send(buf[sent:end])
	return end
}

func (p *pump) judge(raw []byte) Action {
	m := Message{Link: p.link, Dir: p.dir, Type: raw[0], Body: raw[headerSize:], Index: p.index}
	p.index++
	if m.Is(ToServer, 'S') || m.Is(ToServer, 'Q') || m.Is(ToServer, 'p') || m.Is(ToClient, 'Z') {
		p.index = 0
	}
	p.link.observe(m)
	if rule := *p.link.relay.rule.Load(); rule != nil {
		return rule(m)
	}
	return Action{}
}

func (p *pump) apply(a Action, raw []byte) {
	p.link.sleep(a.Stall)
	p.send([]byte(a.Ahead))
	n := [...]int{Whole: len(raw), Half: len(raw) / 2, Nothing: 0}[a.Send]
	// A fault begins before the message goes, or a quick answer could overtake it.
	switch a.Then {
	case None:
		p.send(raw[:n])
	case Cut, Reset:
		p.link.cut[1-p.dir].Store(true)
		p.send(raw[:n])
		p.undelivered.Wait()
		if a.Then == Cut {
			p.link.Cut()
		} else {
			p.link.Reset()
		}
	case Freeze, Blackhole:
		p.undelivered.Wait()
		p.link.awaitResume()
		p.link.Freeze()
		p.writeNow(raw[:n])
		if a.Then == Blackhole {
			_ = p.link.Blackhole() // without packet filters the link is still frozen
		}
		p.send(raw[n:])
	}
}

func (p *pump) send(data []byte) {
	if len(data) == 0 {
		return
	}
	if delay := time.Duration(p.link.relay.delay.Load()); delay > 0 {
		p.undelivered.Add(1)
		p.delayed <- delayedWrite{time.Now().Add(delay), slices.Clone(data)}
		return
	}
	p.undelivered.Wait()
	p.write(data)
}

func (p *pump) deliverDelayed() {
	for w := range p.delayed {
		p.link.sleep(time.Until(w.due))
		p.write(w.data)
		p.undelivered.Done()
	}
}

func (p *pump) write(data []byte) {
	p.link.awaitResume()
	p.writeNow(data)
}

// writeNow ignores failure: the opposite pump reads it from the same socket, and
// this one goes on showing the Rule what the sender believes it has sent.
func (p *pump) writeNow(data []byte) {
	if !p.link.cut[p.dir].Load() {
		_, _ = p.to.Write(data)
	}
}
