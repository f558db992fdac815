package notify

import (
	"encoding/binary"
	"slices"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

const (
	unpackSize = 64 << 10 // more than any record
	entrySize  = 128      // about what a stretch takes for each of its channels
)

// stretch stands in a client's queue for its notifications in a part of a segment, which may have others' between them.
type stretch struct {
	segment  *segment
	from, to int
	feed     uint64
	since    map[string]uint64 // for each channel, the number of the client's first
	claimed  uint32            // as the client had it
	entries  int               // that have been counted
}

// pushStretch is push for a client that is far behind.
func (s *Subscriber) pushStretch(n *notification) {
	h, g := s.hub, s.hub.record(n, s.feed)
	var st *stretch
	if len(s.queue) > 0 {
		st = s.queue[len(s.queue)-1].stretch
	}
	if st == nil || st.segment != g || st.feed != s.feed.number || st.claimed != s.claimed {
		st = &stretch{segment: g, from: g.size - recordHeader - len(n.message), feed: s.feed.number, since: map[string]uint64{}, claimed: s.claimed}
		s.queue = append(s.queue, &notification{number: n.number, stretch: st})
		s.backlog += h.spool.segmentSize // which it may be alone to keep
		g.stretches++
	}
	if st.to = g.size; st.since[string(n.channel)] == 0 {
		st.since[string(n.channel)] = n.number
		st.entries++
		h.backlog += entrySize
	}
}

func (s *Subscriber) releaseStretch(st *stretch) {
	s.backlog -= s.hub.spool.segmentSize
	s.hub.backlog -= st.entries * entrySize
	s.hub.leave(st.segment)
}

// unpack puts the first notifications of the stretch at the head of the queue before it. It may release the hub's lock meanwhile.
func (s *Subscriber) unpack() {
	head := s.queue[0]
	st := head.stretch
	records, err := s.hub.read(st.segment, st.from, min(st.to, st.from+unpackSize))
	if len(s.queue) == 0 { // the client has been dropped
		return
	}
	var own []*notification
	from := st.from
	for err == nil && len(records) > recordHeader {
		_, _, rest, whole := wire.Cut(records[recordHeader:])
		if !whole {
			break
		}
		size := len(records) - len(rest)
		n, _ := parse(records[recordHeader:size])
		n.number = binary.BigEndian.Uint64(records)
		if since := st.since[string(n.channel)]; since != 0 && n.number >= since && binary.BigEndian.Uint64(records[8:]) == st.feed {
			s.hold(n, st.claimed)
			own = append(own, n)
		}
		records, st.from, head.number = rest, st.from+size, n.number+1
	}
	switch st.from {
	case from:
		s.lose("disk", Unreadable())
		s.dropAll()
		return
	case st.to:
		s.pop()
	}
	s.queue = slices.Concat(own, s.queue)
}
