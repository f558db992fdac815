package ledger

// line is a list of requests that allocates nothing.
type line struct {
	first, last *Request
	length      int
}

func (l *line) Len() int { return l.length }

// insert puts r behind all that it does not go before.
func (l *line) insert(r *Request) {
	ahead := l.last
	if ahead != nil && r.before(l.first) { // as one whose dial has failed, which should not pass a backlog one by one
		ahead = nil
	}
	for ahead != nil && r.before(ahead) {
		ahead = ahead.ahead
	}
	r.ahead, r.queued = ahead, true
	if ahead == nil {
		r.behind, l.first = l.first, r
	} else {
		r.behind, ahead.behind = ahead.behind, r
	}
	if r.behind == nil {
		l.last = r
	} else {
		r.behind.ahead = r
	}
	l.length++
}

func (l *line) remove(r *Request) {
	if r.ahead == nil {
		l.first = r.behind
	} else {
		r.ahead.behind = r.behind
	}
	if r.behind == nil {
		l.last = r.ahead
	} else {
		r.behind.ahead = r.ahead
	}
	r.ahead, r.behind, r.queued = nil, nil, false
	l.length--
}
