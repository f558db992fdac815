package merge

import (
	"errors"
	"slices"
	"strconv"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/settings"
)

// Limits are the times after which merging takes the server to be slow or blocked, and merges less. None changes an answer.
type Limits struct {
	StudyWait time.Duration `name:"study-wait" default:"1s" help:"Time that an insert of a new form waits for its plan. After that it runs alone. Behind many other new forms, or in a crowd that would queue for backends, it waits for up to half of park-timeout."`
	LockWait  time.Duration `name:"flush-lock-wait" default:"25ms" help:"Time that a flush usually waits for a lock, before the row that needs it is left to wait alone. The other rows of the flush wait as long."`
	Statement time.Duration `name:"flush-statement-timeout" default:"800ms" help:"Time after which a statement of a flush is rolled back, and its rows go again in smaller batches. Keep it below the server's deadlock_timeout."`
	SlowFlush time.Duration `name:"slow-flush" default:"25ms" help:"Time on the server from which a flush counts as slow. Its tables then stop sharing commits, and batches are cut so that none takes much over three times this."`
}

func defaultLimits() Limits {
	return Limits{StudyWait: time.Second, LockWait: 25 * time.Millisecond, Statement: 800 * time.Millisecond, SlowFlush: 25 * time.Millisecond}
}

func (l Limits) validate() error {
	const longest = time.Hour
	times := []time.Duration{l.StudyWait, l.LockWait, l.Statement, l.SlowFlush}
	switch {
	case slices.Min(times) < time.Millisecond || slices.Max(times) > longest:
		return errors.New("study-wait, flush-lock-wait, flush-statement-timeout and slow-flush: each must be between 1ms and 1h")
	case l.LockWait >= l.Statement:
		return errors.New("flush-lock-wait: must be less than flush-statement-timeout")
	}
	return nil
}

// settings are those by which the server holds a flush to the limits.
func (l Limits) settings() []settings.Param {
	text := func(d time.Duration) string { return strconv.FormatInt(d.Milliseconds(), 10) + "ms" }
	return []settings.Param{{Name: "lock_timeout", Value: text(l.LockWait)}, {Name: "statement_timeout", Value: text(l.Statement)}}
}
