package reach

import (
	"math/rand/v2"
	"sync/atomic"

	"pgcarpool/internal/session/classify"
)

// refSet is a set of bounded size that is read without a lock. When it is crowded it forgets at random.
type refSet [1024][8]atomic.Uint64

func (s *refSet) bucket(ref classify.Ref) *[8]atomic.Uint64 {
	return &s[uint64(ref^ref>>32)%uint64(len(s))]
}

func (s *refSet) has(ref classify.Ref) bool {
	bucket := s.bucket(ref)
	for i := range bucket {
		if bucket[i].Load() == uint64(ref) {
			return true
		}
	}
	return false
}

func (s *refSet) add(ref classify.Ref) {
	bucket := s.bucket(ref)
	for i := range bucket {
		if bucket[i].Load() == uint64(ref) || bucket[i].CompareAndSwap(0, uint64(ref)) {
			return
		}
	}
	bucket[rand.IntN(len(bucket))].Store(uint64(ref))
}

func (s *refSet) clear() {
	for i := range s {
		for j := range s[i] {
			if s[i][j].Load() != 0 {
				s[i][j].Store(0)
			}
		}
	}
}
