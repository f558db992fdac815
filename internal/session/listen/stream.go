package listen

import (
	"os"

	"github.com/pgcarpool/pgcarpool/internal/scratch"
	"github.com/pgcarpool/pgcarpool/internal/session/notify"
	"github.com/pgcarpool/pgcarpool/internal/upstream/backend"
)

const (
	pieceSize   = 4 << 20
	maxInMemory = 32 << 20 // where the disk takes no more
	maxOnDisk   = 8 << 30  // as much as the server's own queue holds
)

// stream keeps notifications in pieces. All but the last are in a file without a name.
type stream struct {
	last    []byte
	file    *os.File
	ends    []int64 // of the pieces there
	refused bool    // the disk takes no more
}

// overflowed reports whether the stream can take no more, and so may lack some.
func (s *stream) overflowed() bool { return len(s.last) > maxInMemory }

// spill moves the last piece to the file once it has a size.
func (s *stream) spill(size int) {
	if len(s.last) < size || s.refused {
		return
	}
	folder, start := backend.StateFolder(), s.start(len(s.ends))
	err := scratch.Room(folder, start, int64(len(s.last)))
	if err == nil && s.file == nil {
		s.file, err = scratch.Create(folder)
	}
	if err == nil {
		_, err = s.file.WriteAt(s.last, start)
	}
	if err == nil {
		s.ends, s.last = append(s.ends, start+int64(len(s.last))), s.last[:0]
	}
	s.refused = err != nil || start >= maxOnDisk
}

func (s *stream) start(piece int) int64 {
	if piece == 0 {
		return 0
	}
	return s.ends[piece-1]
}

func (s *stream) pieces() int { return len(s.ends) + 1 }

// piece returns whole notifications.
func (s *stream) piece(i int) ([]byte, error) {
	if i == len(s.ends) {
		return s.last, nil
	}
	data := make([]byte, s.ends[i]-s.start(i))
	if _, err := s.file.ReadAt(data, s.start(i)); err != nil {
		return nil, notify.Unreadable()
	}
	return data, nil
}

// each calls f for all notifications in order, until that fails.
func (s *stream) each(f func(notification) error) error {
	for i := range s.pieces() {
		data, err := s.piece(i)
		if err != nil {
			return err
		}
		for n := range notifications(data) {
			if err := f(n); err != nil {
				return err
			}
		}
	}
	return nil
}

// free empties the stream.
func (s *stream) free() {
	if s.file != nil {
		go s.file.Close()
	}
	*s = stream{}
}
