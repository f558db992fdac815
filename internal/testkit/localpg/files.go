package localpg

import (
	"context"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
)

// extraEnv names the variable that lists NAME=value pairs for the environment of servers. .ci/run sets it.
const extraEnv = "PGCARPOOL_TEST_SERVER_ENV"

// DataDir returns the server's data directory.
func (s *Server) DataDir() string { return filepath.Join(s.dir, "data") }

// LogPath returns the file that receives the server's log.
func (s *Server) LogPath() string { return filepath.Join(s.dir, "postgres.log") }

// WriteFile puts a file in the data directory, readable by the server alone.
func (s *Server) WriteFile(name string, content []byte) error {
	path := filepath.Join(s.DataDir(), name)
	if err := os.WriteFile(path, content, 0o600); err != nil {
		return err
	}
	return s.own(path)
}

// configure writes the options into a newly made data directory.
func (s *Server) configure() error {
	conf, err := os.ReadFile(filepath.Join(s.DataDir(), "postgresql.conf"))
	if err != nil {
		return err
	}
	settings := map[string]string{
		"listen_addresses":        s.options.Listen,
		"port":                    strconv.Itoa(s.options.Port),
		"unix_socket_directories": s.dir,
	}
	maps.Copy(settings, s.options.Settings)
	escape := strings.NewReplacer(`'`, `''`, `\`, `\\`)
	for _, name := range slices.Sorted(maps.Keys(settings)) {
		conf = fmt.Appendf(conf, "%s = '%s'\n", name, escape.Replace(settings[name]))
	}

	rules := s.options.HBA
	if rules == nil {
		rules = []string{"host all all 127.0.0.1/32 trust", "host all all ::1/128 trust"}
	}
	// Only the directory's owner can reach the socket, which Exec and standbys use.
	rules = append([]string{"local all all trust", "local replication all trust"}, rules...)

	files := map[string][]byte{"postgresql.conf": conf, "pg_hba.conf": []byte(strings.Join(rules, "\n") + "\n")}
	maps.Copy(files, s.options.Files)
	for name, content := range files {
		if err := s.WriteFile(name, content); err != nil {
			return err
		}
	}
	return nil
}

// serverUser returns the user that a server must run as, or nil for our own.
func serverUser() (*syscall.Credential, error) {
	if os.Geteuid() != 0 {
		return nil, nil
	}
	nobody, err := user.Lookup("nobody")
	if err != nil {
		return nil, fmt.Errorf("find a user other than root for PostgreSQL: %w", err)
	}
	var credential syscall.Credential
	_, err = fmt.Sscan(nobody.Uid+" "+nobody.Gid, &credential.Uid, &credential.Gid)
	return &credential, err
}

func (s *Server) own(path string) error {
	if s.user == nil {
		return nil
	}
	return os.Chown(path, int(s.user.Uid), int(s.user.Gid))
}

// command prepares one of PostgreSQL's programs to run as the server's user.
func (s *Server) command(ctx context.Context, program string, args ...string) *exec.Cmd {
	argv := append([]string{s.Install.Path(program)}, args...)
	if s.options.CPUs != "" {
		argv = append([]string{"taskset", "-c", s.options.CPUs}, argv...)
	}
	cmd := exec.CommandContext(ctx, argv[0], argv[1:]...)
	cmd.Dir = s.dir
	cmd.Env = []string{"LC_ALL=C", "TZ=UTC", "PATH=" + os.Getenv("PATH")} // none of the caller's PG* variables
	cmd.Env = append(cmd.Env, strings.Fields(os.Getenv(extraEnv))...)
	cmd.SysProcAttr = ChildAttr(syscall.SIGQUIT)
	cmd.SysProcAttr.Credential = s.user
	return cmd
}

// run runs a program to its end.
func (s *Server) run(ctx context.Context, program string, args ...string) error {
	if out, err := s.command(ctx, program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s in %s: %w\n%s", program, s.dir, err, out)
	}
	return nil
}
