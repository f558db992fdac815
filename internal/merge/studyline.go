package merge

import (
	"cmp"
	"slices"
	"sync"
)

// studyLine lets studiesALogin studies run at a time. The one that the most rows have asked for goes next,
// so a busy form does not wait behind hundreds of rare ones.
type studyLine struct {
	mu      sync.Mutex
	running int
	waiting []lineUp
}

type lineUp struct {
	study *study
	turn  chan struct{}
}

func (l *studyLine) enter(s *study) {
	l.mu.Lock()
	if l.running < studiesALogin {
		l.running++
		l.mu.Unlock()
		return
	}
	turn := make(chan struct{})
	l.waiting = append(l.waiting, lineUp{s, turn})
	l.mu.Unlock()
	<-turn
}

func (l *studyLine) leave() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		l.running--
		return
	}
	next := slices.MaxFunc(l.waiting, func(a, b lineUp) int { return cmp.Compare(a.study.wanted.Load(), b.study.wanted.Load()) })
	l.waiting = slices.DeleteFunc(l.waiting, func(other lineUp) bool { return other == next })
	close(next.turn)
}
