package conninfo

import (
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/pgcarpool/pgcarpool/internal/testkit/localpg"
	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// login is what a server learns of a client.
type login struct{ socket, user, database, password string }

// TestLoginIsThatOfLibpq draws a string, a service file, a password file and an environment, and lets psql log in with
// them. Every host that can be drawn is a folder of this test. Whatever both sides take must lead to the same login.
func TestLoginIsThatOfLibpq(t *testing.T) {
	for _, variable := range keywords {
		if variable != "" {
			t.Setenv(variable, "")
			harness.Must(t, os.Unsetenv(variable))
		}
	}
	for _, install := range harness.Installs(t) {
		home, err := os.MkdirTemp("", "libpq") // a socket's path must be short
		harness.Must(t, err)
		t.Cleanup(func() { os.RemoveAll(home) })
		t.Setenv("HOME", home)
		d := drawer{rand.New(rand.NewPCG(3, 4)), []string{filepath.Join(home, "a"), filepath.Join(home, "b")}}
		logins := make(chan login, 1)
		for _, folder := range d.hosts {
			harness.Must(t, os.Mkdir(folder, 0o700))
			record(t, folder+"/.s.PGSQL.1", logins)
			record(t, folder+"/.s.PGSQL.2", logins)
		}
		const draws = 500
		compared := 0
		for range draws {
			text, service, passwords := d.connectionString(), d.serviceFile(), d.passwordFile()
			harness.Must(t, os.WriteFile(filepath.Join(home, ".pg_service.conf"), []byte(service), 0o600))
			harness.Must(t, os.WriteFile(filepath.Join(home, ".pgpass"), []byte(passwords), 0o600))
			env := []string{"HOME=" + home}
			for _, name := range []string{"host", "port", "user"} {
				value := d.value(name)
				t.Setenv(keywords[name], value)
				env = append(env, keywords[name]+"="+value)
			}
			want, connected := psql(install, text, env, logins)
			got, err := ours(text)
			if connected && err == nil {
				compared++
			}
			if connected && (err != nil || got != want) {
				t.Fatalf("libpq %d: %+v\nproxy: %+v, %v\nstring %q\nservice file %q\npassword file %q\n%q", install.Major, want, got, err, text, service, passwords, env)
			}
		}
		if compared < draws/2 {
			t.Errorf("only %d of %d draws were compared", compared, draws)
		}
	}
}

func ours(text string) (login, error) {
	info, err := Read(text)
	if err != nil {
		return login{}, err
	}
	password, err := info.Password(info.Hosts[0])
	return login{info.Hosts[0].Address, info.User, info.Database, password}, err
}

func psql(install localpg.Install, text string, env []string, logins <-chan login) (login, bool) {
	cmd := exec.Command(install.Path("psql"), "-Xw", "-d", text)
	cmd.Env = env
	if out, _ := cmd.CombinedOutput(); !strings.Contains(string(out), "recorded") &&
		!strings.Contains(string(out), "no password supplied") {
		return login{}, false
	}
	return <-logins, true
}

// record asks each client of a socket for its password, and turns it away.
func record(t *testing.T, socket string, logins chan<- login) {
	l, err := net.Listen("unix", socket)
	harness.Must(t, err)
	t.Cleanup(func() { l.Close() })
	go func() {
		for conn, err := l.Accept(); err == nil; conn, err = l.Accept() {
			server, seen := pgproto3.NewBackend(conn, conn), login{socket: socket}
			message, _ := server.ReceiveStartupMessage()
			if startup, ok := message.(*pgproto3.StartupMessage); ok {
				seen.user, seen.database = startup.Parameters["user"], startup.Parameters["database"]
			}
			server.Send(&pgproto3.AuthenticationCleartextPassword{})
			_ = server.Flush()
			message, _ = server.Receive()
			if answer, ok := message.(*pgproto3.PasswordMessage); ok {
				seen.password = answer.Password
			}
			server.Send(&pgproto3.ErrorResponse{Severity: "FATAL", Code: "28000", Message: "recorded"})
			_ = server.Flush()
			conn.Close()
			logins <- seen
		}
	}()
}

type drawer struct {
	*rand.Rand
	hosts []string
}

func (d drawer) pick(from ...string) string { return from[d.IntN(len(from))] }

func (d drawer) value(name string) string {
	switch name {
	case "host":
		return d.pick(d.hosts...)
	case "port":
		return d.pick("1", "2")
	case "service":
		return d.pick("main", "main2")
	}
	return d.pick("u", "u", "u", "v", "a b", "a:b", `a\b`, "a'b", "a+b", "a=b", "a#b", "a%b", "a@b", "*", "é")
}

// some returns a few keywords, perhaps one twice.
func (d drawer) some(more ...string) (names []string) {
	for range 1 + d.IntN(4) {
		names = append(names, d.pick(append(more, "host", "port", "user", "dbname", "password")...))
	}
	return names
}

func (d drawer) connectionString() (text string) {
	names := d.some("service", "service")
	if d.IntN(2) == 0 {
		escape := strings.NewReplacer(`\`, `\\`, "'", `\'`, " ", `\ `).Replace
		for _, name := range names {
			value := d.value(name)
			if name != "host" && name != "port" && name != "service" {
				value = d.pick(escape(value), escape(value), value, "''", `'`+escape(value)+`'`, `\`+value)
			}
			text += d.pick("", " ") + name + d.pick("=", " = ") + value + d.pick(" ", "\t", "\n")
		}
		return text
	}
	encode := func(name string) (encoded string) {
		for _, c := range []byte(d.value(name)) {
			if strings.IndexByte(` %/:@=`, c) >= 0 || d.IntN(8) == 0 {
				encoded += fmt.Sprintf(d.pick("%%%02x", "%%%02X"), c)
			} else {
				encoded += string([]byte{c})
			}
		}
		return encoded
	}
	text = d.pick("postgres://", "postgresql://") + d.pick("", "@", encode("user")+"@", encode("user")+":"+encode("password")+"@", ":"+encode("password")+"@") +
		d.pick("", encode("host")) + d.pick("", ":", ":"+encode("port")) + d.pick("", "/", "/"+encode("dbname")) + "?"
	for _, name := range names {
		text += name + "=" + encode(name) + "&"
	}
	return strings.TrimSuffix(text, d.pick("", "&"))
}

func (d drawer) serviceFile() (text string) {
	end := d.pick("\n", "\r\n", " \n\n")
	for range 2 + d.IntN(3) {
		text += d.pick("[main]", "[main2]", " [main] # why", "[main2]x", "[Main]", "[ main ]") + end
		for _, name := range d.some() {
			text += d.pick("", "", "  ", "#") + name + "=" + d.value(name) + end
		}
	}
	return text
}

func (d drawer) passwordFile() (text string) {
	escape := strings.NewReplacer(`\`, `\\`, ":", `\:`).Replace
	for i := range 6 {
		text += d.pick("", "", "", "", "#", " ")
		for _, name := range []string{"host", "port", "dbname", "user"} {
			text += d.pick("*", "*", "*", "*", escape(d.value(name)), escape(d.value(name)), d.value(name), `\*`, "localhost") + ":"
		}
		text += fmt.Sprint(d.pick("", " "), i, d.value("password"), d.pick("", " ", `\`, `\:x`, ":x"), d.pick("\n", "\r\n"))
	}
	return text
}
