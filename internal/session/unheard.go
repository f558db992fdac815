package session

import "time"

// unheard is the latest stretch for which a client had its answer, but was not read because probes were running.
// If the database stalls, that can be long, and the client's next insert has been waiting meanwhile.
type unheard struct {
	length time.Duration
	ended  time.Time
}

func (u *unheard) endNow(began time.Time) {
	u.ended = time.Now()
	u.length = u.ended.Sub(began)
}

// take returns how long the request that has just been read may have waited. The later it came, the less.
func (u *unheard) take() (waited time.Duration) {
	if u.length > 0 {
		waited, u.length = max(0, u.length-time.Since(u.ended)), 0
	}
	return waited
}
