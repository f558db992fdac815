package config

import (
	"errors"
	"io"
	"log/slog"

	"github.com/pgcarpool/pgcarpool/internal/pg/wire"
)

// Log says what is logged, and how.
type Log struct {
	Level  slog.Level `name:"log-level" default:"info" reload:"" help:"Least level that is logged: debug, info, warn or error."`
	Format string     `name:"log-format" default:"text" enum:"text,json" help:"Form of the log on standard error: text (key=value) or json."`
}

// Open returns a logger, and the means to change its level.
func (l Log) Open(w io.Writer) (*slog.Logger, *slog.LevelVar) {
	level := new(slog.LevelVar)
	level.Set(l.Level)
	options := &slog.HandlerOptions{Level: level, ReplaceAttr: hideValues}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(w, options)), level
	}
	return slog.New(slog.NewTextHandler(w, options)), level
}

// hideValues redacts a server's error that is about a value or was raised in a function, such as a login trigger or an auth-query.
func hideValues(_ []string, a slog.Attr) slog.Attr {
	err, _ := a.Value.Any().(error)
	if e, ok := errors.AsType[*wire.Error](err); ok && (e.Where != "" || e.Class() == "22" || e.Class() == "23") {
		return slog.Any(a.Key, wire.Redact(err))
	}
	return a
}
