//go:build drivers

package drivers

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/pgcarpool/pgcarpool/test/harness"
)

func TestMain(m *testing.M) { harness.Main(m) }

// A setup is one way in which applications use a driver.
type setup struct {
	program string // its language
	name    string // the program's argument

	inTransaction bool // it wraps each insert in BEGIN and COMMIT
	resendsOnLoss bool // it sends the insert again however the connection is lost
}

var setups = []setup{
	{program: "go", name: "pgx-cache_statement"},
	{program: "go", name: "pgx-cache_describe"},
	{program: "go", name: "pgx-describe_exec"},
	{program: "go", name: "pgx-exec"},
	{program: "go", name: "pgx-simple_protocol"},
	{program: "go", name: "pgx-stdlib"},
	{program: "go", name: "libpq"},
	{program: "go", name: "libpq-prepared"},
	{program: "go", name: "sqlx-messages"},
	{program: "go", name: "r2dbc-messages"},
	{program: "go", name: "postgrex-messages"},
	{program: "python", name: "psycopg2"},
	{program: "python", name: "psycopg3"},
	{program: "python", name: "asyncpg"},
	{program: "python", name: "django"},
	{program: "python", name: "django-binding"},
	{program: "python", name: "sqlalchemy-psycopg2"},
	{program: "python", name: "sqlalchemy-psycopg3"},
	{program: "python", name: "sqlalchemy-transaction", inTransaction: true},
	{program: "java", name: "pgjdbc"},
	{program: "java", name: "pgjdbc-named-key"},
	{program: "node", name: "node-postgres"},
	{program: "node", name: "node-postgres-named"},
	{program: "node", name: "postgres.js-3"},
	{program: "node", name: "postgres.js-4"},
	{program: "node", name: "knex"},
	{program: "node", name: "sequelize"},
	{program: "node", name: "prisma"},
	{program: "ruby", name: "activerecord-insert"},
	{program: "ruby", name: "activerecord-create", inTransaction: true},
	{program: "php", name: "pdo"},
	{program: "php", name: "pdo-sequence"},
	{program: "php", name: "pdo-emulated"},
	{program: "php", name: "laravel", resendsOnLoss: true},
	{program: "php", name: "laravel-no-resend"},
}

const classPath = "/usr/share/java/postgresql.jar:/usr/share/java/HikariCP.jar:/usr/share/java/slf4j-api.jar"

// command returns the command line that starts the set-up's program.
func (s setup) command(t *testing.T) []string {
	commands := map[string][]string{
		"go":     {installed(t, "bin", "golang")},
		"python": {installed(t, "python", "bin", "python"), "clients/python/client.py"},
		"java":   {"java", "-XX:+UseSerialGC", "-XX:-UsePerfData", "-XX:TieredStopAtLevel=1", "-cp", installed(t, "java") + ":" + classPath, "Client"},
		"node":   {"node", "clients/node/client.js"},
		"ruby":   {"ruby", "clients/ruby/client.rb"},
		"php":    {"php", "clients/php/client.php"},
	}
	return append(commands[s.program], s.name)
}

// installed returns the path of something that ./setup has installed.
func installed(t *testing.T, path ...string) string {
	cache, err := os.UserCacheDir()
	harness.Must(t, err)
	return filepath.Join(cache, "pgcarpool-drivers", filepath.Join(path...))
}

// eachSetup runs test in parallel for each set-up, without TLS and with it.
func eachSetup(t *testing.T, setups []setup, test func(t *testing.T, s setup, sslmode string)) {
	for _, s := range setups {
		for _, sslmode := range []string{"disable", "verify-full"} {
			t.Run(s.name+"/"+sslmode, func(t *testing.T) {
				t.Parallel()
				test(t, s, sslmode)
			})
		}
	}
}
