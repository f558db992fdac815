// Package spill keeps the replies that a client is not reading in a file, so that its backend can finish and serve others.
package spill

import (
	"bytes"
	"io"
	"os"
	"sync"
	"sync/atomic"

	"github.com/pgcarpool/pgcarpool/internal/scratch"
)

const piece = 32 << 10

// Disk is the room for all of a node's backlogs.
type Disk struct {
	Folder     string
	Each, Most int64 // bytes of one, and of all

	held atomic.Int64
}

// Backlog writes to a client in the background, until it has caught up or a write has failed. Nothing else may write meanwhile.
type Backlog struct {
	disk *Disk
	done chan struct{}
	err  error

	mu    sync.Mutex
	file  *os.File // nil until the first Append
	size  int64
	ended bool
}

// Start begins with a copy of first.
func (d *Disk) Start(to io.Writer, first []byte) *Backlog {
	b := &Backlog{disk: d, done: make(chan struct{})}
	go b.send(to, bytes.Clone(first))
	return b
}

// Done is closed at the backlog's end. Err then returns why it has failed, if it has.
func (b *Backlog) Done() <-chan struct{} { return b.done }
func (b *Backlog) Err() error            { return b.err }

// Append reports whether the backlog has taken p. It does not once it has ended, or without room.
func (b *Backlog) Append(p []byte) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	d, n := b.disk, int64(len(p))
	held := d.held.Load()
	if b.ended || b.size+n > d.Each || held+n > d.Most || scratch.Room(d.Folder, held, n) != nil {
		return false
	}
	var err error
	if b.file == nil {
		b.file, err = scratch.Create(d.Folder)
	}
	if err == nil {
		_, err = b.file.WriteAt(p, b.size)
	}
	if err == nil {
		b.size += n
		d.held.Add(n)
	}
	return err == nil
}

func (b *Backlog) send(to io.Writer, p []byte) {
	defer close(b.done)
	_, b.err = to.Write(p)
	for sent := int64(0); ; sent += int64(len(p)) {
		file, left := b.rest(sent)
		if left == 0 {
			return
		} else if sent == 0 {
			p = make([]byte, piece)
		}
		p = p[:min(left, piece)]
		if _, b.err = file.ReadAt(p, sent); b.err == nil {
			_, b.err = to.Write(p)
		}
	}
}

// rest returns how much of the file is still to be sent. If that is nothing, the backlog ends.
func (b *Backlog) rest(sent int64) (file *os.File, left int64) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.err == nil && sent < b.size {
		return b.file, b.size - sent
	}
	if b.ended = true; b.file != nil {
		_ = b.file.Close() // it has no name, and is read no more
		b.disk.held.Add(-b.size)
	}
	return nil, 0
}
