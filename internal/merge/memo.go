package merge

import (
	"sync"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/merge/catalog"
)

// memo keeps the catalog's recent answers, so that the forms of one table do not each read its facts and prove its functions.
// Old answers are safe: no flush commits by a plan, and no description is given out, before a check of all that it rests on.
type memo struct {
	mu      sync.Mutex
	answers map[question]answer
	bytes   int
	began   time.Duration
}

type question struct {
	scope      scope
	recoveries uint64
	sql, param string
}

type answer struct {
	value any
	asked time.Duration
}

const (
	memoLasts = 10 * time.Second
	memoBytes = 8 << 20
)

// recent is one study's view of the memo. It is given a kept answer only if that was asked for since some time.
type recent struct {
	*memo
	query      catalog.Query
	scope      scope
	recoveries uint64
	now, since time.Duration
}

// kept returns an answer, or nil.
func (r recent) kept(sql, param string) any {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil || r.now > r.began+memoLasts || r.bytes > memoBytes {
		r.answers, r.bytes, r.began = map[question]answer{}, 0, r.now
	}
	if kept := r.answers[question{r.scope, r.recoveries, sql, param}]; kept.asked >= r.since {
		return kept.value
	}
	return nil
}

// keep replaces an answer, by none if its size is zero. It must not be changed afterwards.
func (r recent) keep(sql, param string, value any, size int) {
	q := question{r.scope, r.recoveries, sql, param}
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.answers == nil {
		r.answers, r.began = map[question]answer{}, r.now
	}
	if delete(r.answers, q); size > 0 {
		r.answers[q], r.bytes = answer{value, r.now}, r.bytes+len(param)+size
	}
}

// recall returns a kept answer, or else that of ask, which it keeps.
func recall[T any](r recent, sql, param string, ask func() (_ T, size int, _ error)) (T, error) {
	if value, ok := r.kept(sql, param).(T); ok {
		return value, nil
	}
	value, size, err := ask()
	if err != nil {
		size = 0
	}
	r.keep(sql, param, value, size)
	return value, err
}

// Query is a catalog.Query.
func (r recent) Query(sql, param string) ([]byte, error) {
	return recall(r, sql, param, func() ([]byte, int, error) {
		text, err := r.query(sql, param)
		return text, sizeOfAnswer(text), err
	})
}

func sizeOfAnswer(text []byte) int {
	if string(text) == "null" { // a missing table has no version to compare
		return 0
	}
	return len(text)
}
