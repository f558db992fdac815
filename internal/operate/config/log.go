package config

import (
	"io"
	"log/slog"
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
	options := &slog.HandlerOptions{Level: level}
	if l.Format == "json" {
		return slog.New(slog.NewJSONHandler(w, options)), level
	}
	return slog.New(slog.NewTextHandler(w, options)), level
}
