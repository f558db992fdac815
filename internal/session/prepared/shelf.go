package prepared

import (
	"cmp"
	"container/list"
	"sync"
	"sync/atomic"
	"time"
)

// Most clients never use an unnamed statement again once it has run, and an idle client must not hold much memory.
const (
	maxUnnamed = 256 << 10 // a longer text then goes on the Shelf
	maxShelved = 32 << 20
	diskWait   = 2 * time.Second
)

// Shelf keeps such texts for all clients: the latest in memory, and the others on disk. It is safe for concurrent use.
type Shelf struct {
	Folder   string
	patience time.Duration // in place of diskWait

	mu      sync.Mutex
	latest  list.List // of *shelved, oldest first
	size    int
	cellar  cellar
	overdue atomic.Int32 // writes that nobody waits for any more
}

// shelved is one text. Its fields are guarded by Shelf.mu. It has neither text nor copy once it has been taken, or lost.
type shelved struct {
	text  []byte
	place *list.Element
	copy  *stored
}

// put waits for the disk to take what the text pushes out. While the disk does not answer, that is lost.
func (s *Shelf) put(text []byte) *shelved {
	item, evicted := &shelved{text: text}, map[*shelved][]byte{}
	s.mu.Lock()
	item.place = s.latest.PushBack(item)
	for s.size += len(text); s.size > maxShelved; {
		oldest := s.latest.Front().Value.(*shelved)
		if s.unlist(oldest); s.overdue.Load() > 0 {
			oldest.text = nil
		} else {
			evicted[oldest] = oldest.text
		}
	}
	s.mu.Unlock()
	if len(evicted) == 0 {
		return item
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		for old, text := range evicted {
			s.store(old, text)
		}
	}()
	select {
	case <-done:
	case <-time.After(cmp.Or(s.patience, diskWait)):
		s.overdue.Add(1)
		go func() { <-done; s.overdue.Add(-1) }()
	}
	return item
}

func (s *Shelf) unlist(item *shelved) {
	if item.place != nil {
		s.latest.Remove(item.place)
		s.size, item.place = s.size-len(item.text), nil
	}
}

func (s *Shelf) store(item *shelved, text []byte) {
	written := s.cellar.write(s.Folder, text)
	s.mu.Lock()
	taken := item.text == nil
	if item.text = nil; !taken {
		item.copy = written
	}
	s.mu.Unlock()
	if taken && written != nil {
		s.cellar.release(written)
	}
}

// take removes a text, and returns it if it is wanted and has not been lost.
func (s *Shelf) take(item *shelved, wanted bool) []byte {
	s.mu.Lock()
	s.unlist(item)
	text, written := item.text, item.copy
	item.text, item.copy = nil, nil
	s.mu.Unlock()
	if written != nil {
		if wanted {
			text = written.read()
		}
		go s.cellar.release(written) // which may wait for the disk
	}
	return text
}
