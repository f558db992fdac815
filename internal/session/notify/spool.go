package notify

import (
	"context"
	"encoding/binary"
	"errors"
	"os"
	"slices"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/scratch"
)

// The shared backend is read at full speed, since a server process that cannot write holds up others' DDL. So what waits
// for clients that are far behind goes to a log, once for all of them, and the log's full segments go to files without a name.

const (
	segmentSize = 16 << 20
	maxOnDisk   = 8 << 30         // as much as the server's own queue holds
	diskWait    = 2 * time.Second // for which feeds may wait for one segment's write

	recordHeader = 16 // before each message: its number and its feed's
)

// spool is that log. Its fields and its segments' are guarded by hub.mu.
type spool struct {
	folder      string
	segmentSize int
	diskLimit   int64

	open    *segment
	unsaved []*segment      // full ones that are still in memory, oldest first
	saving  context.Context // nil unless one is being written; ends with that, or after diskWait
	onDisk  int64
}

// segment is a series of records, in memory or in a file.
type segment struct {
	data      []byte
	file      *os.File
	size      int
	last      uint64 // the number of its last record
	stretches int
}

// record appends n to the log, unless it is the last there. It returns the segment that ends with it.
func (h *Hub) record(n *notification, f *feed) *segment {
	sp := &h.spool
	if sp.open != nil && sp.open.last == n.number {
		return sp.open
	}
	if sp.open != nil && sp.open.size >= sp.segmentSize {
		sp.unsaved, sp.open = append(sp.unsaved, sp.open), nil
		h.saveNext()
	}
	if sp.open == nil {
		sp.open = &segment{}
	}
	g := sp.open
	g.data = append(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(g.data, n.number), f.number), n.message...)
	h.backlog += len(g.data) - g.size
	g.size, g.last = len(g.data), n.number
	return g
}

// saveNext moves the full segments to files, one at a time. After a failure they stay until another is full.
func (h *Hub) saveNext() {
	sp := &h.spool
	if sp.saving != nil || len(sp.unsaved) == 0 || sp.onDisk >= sp.diskLimit {
		return
	}
	ctx, done := context.WithTimeout(h.ctx, diskWait)
	sp.saving = ctx
	g, data, held := sp.unsaved[0], sp.unsaved[0].data, sp.onDisk
	go func() { // Close waits for no disk
		defer done()
		file, err := writeUnnamed(sp.folder, data, held)
		if err != nil {
			h.log.Warn("cannot keep waiting notifications on disk, so slow listeners may be ended", "folder", sp.folder, "error", err)
		}
		h.mu.Lock()
		defer h.unlock()
		if sp.saving = nil; err != nil {
			return
		}
		if g.stretches == 0 {
			go file.Close()
		} else {
			sp.unsaved, g.data, g.file = slices.Delete(sp.unsaved, 0, 1), nil, file
			sp.onDisk, h.backlog = sp.onDisk+int64(g.size), h.backlog-g.size
		}
		h.saveNext()
	}()
}

// awaitDisk lets a disk that is slower than the server catch up. It releases the hub's lock meanwhile.
func (h *Hub) awaitDisk() {
	if saving := h.spool.saving; saving != nil && h.backlog > h.nodeLimit/2 {
		h.unlock()
		defer h.mu.Lock()
		<-saving.Done()
	}
}

// leave ends one stretch's use of a segment.
func (h *Hub) leave(g *segment) {
	sp := &h.spool
	switch g.stretches--; {
	case g.stretches > 0:
	case g.file != nil:
		sp.onDisk -= int64(g.size)
		go g.file.Close()
	default:
		h.backlog -= g.size
		if sp.unsaved = slices.DeleteFunc(sp.unsaved, func(other *segment) bool { return other == g }); sp.open == g {
			sp.open = nil
		}
	}
}

// read returns a part of a segment. It releases the hub's lock while it reads a file.
func (h *Hub) read(g *segment, from, to int) ([]byte, error) {
	if g.file == nil {
		return slices.Clone(g.data[from:to]), nil
	}
	h.unlock()
	defer h.mu.Lock()
	part := make([]byte, to-from)
	_, err := g.file.ReadAt(part, int64(from))
	return part, err
}

func writeUnnamed(folder string, data []byte, held int64) (*os.File, error) {
	if err := scratch.Room(folder, held, int64(len(data))); err != nil {
		return nil, err
	}
	file, err := scratch.Create(folder)
	if err != nil {
		return nil, err
	}
	if _, err = file.Write(data); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return file, nil
}
