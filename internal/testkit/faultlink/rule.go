package faultlink

import (
	"sync/atomic"
	"time"
)

// FlushApplication is the application_name of a node's flush backends.
const FlushApplication = "pgcarpool flush"

// Direction says which way a message travels. The client is the side that dialed.
type Direction uint8

// The two directions.
const (
	ToServer Direction = iota
	ToClient
)

func (d Direction) String() string {
	if d == ToServer {
		return "to server"
	}
	return "to client"
}

// Message is one whole protocol message after the startup packet.
type Message struct {
	Link *Link
	Dir  Direction
	Type byte
	Body []byte // valid until the Rule returns
	// Index counts from 0 within an exchange: towards the server since the last
	// Sync or Query, towards the client since the last ReadyForQuery.
	Index int
}

// Is reports whether m has the given direction and type.
func (m Message) Is(dir Direction, typ byte) bool { return m.Dir == dir && m.Type == typ }

// StartsFlush reports whether m is the first message of a flush whose statements
// are already prepared. The server holds none of that flush's locks yet.
func (m Message) StartsFlush() bool {
	return m.Is(ToServer, 'B') && m.Index == 0 && m.Link.IsFlush()
}

// Rule decides what happens to a message. It is called in order for each
// direction of a link, and concurrently for different directions and links. It
// also sees what a peer sends into a link that has been cut.
type Rule func(Message) Action

// Action is a Rule's decision. Its steps run in the order of its fields, after
// all earlier messages have been sent. The zero Action forwards the message.
type Action struct {
	Stall time.Duration // hold up this direction first
	Ahead string        // whole messages to send ahead of this one
	Send  Portion       // how much of the message goes before Then
	Then  Fault
}

// Portion is a part of a message.
type Portion uint8

// With no Fault the rest of the message is dropped; after Freeze it follows.
const (
	Whole Portion = iota
	Half
	Nothing
)

// Fault is something that happens to a whole link.
type Fault uint8

// Each Fault but None calls the Link method of its name.
const (
	None Fault = iota
	Cut
	Reset
	Freeze
	Blackhole
)

// Once applies action to the first message that match accepts, and then sends
// that message's link on the returned channel.
func Once(match func(Message) bool, action Action) (Rule, <-chan *Link) {
	var spent atomic.Bool
	hit := make(chan *Link, 1)
	return func(m Message) Action {
		if spent.Load() || !match(m) || spent.Swap(true) {
			return Action{}
		}
		hit <- m.Link
		return action
	}, hit
}

// LoseCommitReply cuts the link in place of the ReadyForQuery that follows the
// next INSERT. The rows are then committed and the client cannot know it. The
// link is sent on the returned channel.
func LoseCommitReply() (Rule, <-chan *Link) {
	return Once(func(m Message) bool { return m.Is(ToClient, 'Z') && m.Link.Inserted() },
		Action{Send: Nothing, Then: Cut})
}

// StallFlushes holds one flush in every n for d, before it takes any lock.
// If stalled is not nil it is called with each such flush's first Bind.
func StallFlushes(n int, d time.Duration, stalled func(Message)) Rule {
	var flushes atomic.Int64
	return func(m Message) Action {
		if !m.StartsFlush() || flushes.Add(1)%int64(n) != 0 {
			return Action{}
		}
		if stalled != nil {
			stalled(m)
		}
		return Action{Stall: d}
	}
}
