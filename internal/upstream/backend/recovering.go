package backend

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// After a power failure an old primary may be up before its successor. A standby can be stuck in its recovery, so the wait is bounded.
const recoveryTimeouts = 4

// recovers reports whether the host is about to say what it is. Only the text tells that from a shutdown, or a standby that never takes logins.
func (a answer) recovers() bool {
	e, ok := errors.AsType[*wire.Error](a.err)
	return ok && e.Code == "57P03" && (strings.HasSuffix(e.Message, "starting up") || strings.Contains(e.Message, "not yet") || strings.HasSuffix(e.Message, "recovery mode"))
}

// awaitRecoveries returns why no primary should be chosen yet.
func (u *Upstream) awaitRecoveries(answers []answer) error {
	u.mu.Lock()
	defer u.mu.Unlock()
	for _, a := range answers {
		if a.recovers() && u.awaiting.IsZero() {
			u.awaiting = time.Now()
		}
		if a.recovers() && time.Since(u.awaiting) < recoveryTimeouts*u.config.ConnectTimeout {
			return fmt.Errorf("%s is still recovering, and may be the primary", a.address)
		}
	}
	return nil
}
