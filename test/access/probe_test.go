package access

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// Before PostgreSQL 17 there is no login trigger, and the node logs in as usual.
func TestPausedNodeNoticesASmartShutdownWithoutFiringALoginTrigger(t *testing.T) {
	s := oneSite(t, "CREATE TABLE audit (who text)")
	triggers := s.Install.Major >= 17
	if triggers {
		s.exec(t, `CREATE FUNCTION note() RETURNS event_trigger LANGUAGE plpgsql AS $$BEGIN INSERT INTO audit VALUES (user); END$$;
			CREATE EVENT TRIGGER note ON login EXECUTE FUNCTION note()`)
	}
	admin := s.admin.Dial(t)
	s.console(harness.StartProxy(t, s.URL)).Exec(t, "PAUSE")
	before := value(admin, "SELECT count(*) FROM audit")
	harness.Eventually(t, "the node to test the server", func() bool {
		log, err := os.ReadFile(s.LogPath())
		harness.Must(t, err)
		return !triggers || strings.Count(string(log), "pgcarpool_probe") >= 2
	})
	expect(t, "logins during the pause", value(admin, "SELECT count(*) FROM audit"), before)
	admin.Close()
	harness.Must(t, syscall.Kill(s.PID(), syscall.SIGTERM))
	harness.Eventually(t, "the database to stop", func() bool {
		_, err := os.Stat(filepath.Join(s.DataDir(), "postmaster.pid"))
		return errors.Is(err, os.ErrNotExist)
	})
}
