package access

import (
	"fmt"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

// The clients log in before their role's password is supplied, and must outlast all that follows.
func TestDrawnRotationsAndReloadsEndNoClient(t *testing.T) {
	s := oneSite(t)
	config := writeFile(t, "node.toml", "")
	proxy := harness.StartProxy(t, s.URL, "--config", config)
	clients, operator := dialMany(t, s.app.Via(proxy.Addr), 3), s.admin.Via(proxy.Addr)
	operator.Database = "pgcarpool"
	console, v, password := operator.Dial(t), vault{s, t.TempDir()}, "first"
	reload := func(dir string) bool {
		writeFile(t, config, fmt.Sprintf("backend-password-roles = \" app\"\nbackend-password-dir = %q\n", dir))
		return !console.Query("RELOAD").Failed()
	}
	writeFile(t, filepath.Join(v.dir, "app"), "wrong")
	expect(t, "a reload with a wrong password succeeds", reload(v.dir), false)
	writeFile(t, filepath.Join(v.dir, "app"), password)
	expect(t, "a reload with the right one succeeds", reload(v.dir), true)

	r := rand.New(rand.NewPCG(1, 2))
	for round := range 12 {
		step, follow := pick(r, "rotate", "rotate, and the file lags", "another folder", "a folder that is missing"), func() {}
		switch step {
		case "rotate":
			password = fmt.Sprint("secret", round)
			v.rotate(t, "app", password)
		case "rotate, and the file lags":
			password = fmt.Sprint("secret", round)
			s.exec(t, fmt.Sprintf("ALTER ROLE app PASSWORD '%s'", password))
			refusals := func() int { return strings.Count(proxy.Log(t), "the database refuses the password that the proxy") }
			before := refusals()
			follow = func() {
				harness.Eventually(t, "the server's refusal", func() bool { return refusals() > before })
				writeFile(t, filepath.Join(v.dir, "app"), password)
			}
		case "another folder":
			v.dir = t.TempDir()
			writeFile(t, filepath.Join(v.dir, "app"), password)
			expect(t, "a reload with "+step+" succeeds", reload(v.dir), true)
		default:
			expect(t, "a reload with "+step+" succeeds", reload(v.dir+"-typo"), false)
		}
		s.endBackends(t, "app")
		c := startCrowd(t, clients, work(t, asApp))
		follow()
		c.advance(t, 2)
		if c.stop(); t.Failed() {
			t.Fatalf("in round %d: %s", round, step)
		}
	}
}
