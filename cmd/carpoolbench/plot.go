package main

import (
	"io"
	"os"

	"github.com/pgcarpool/pgcarpool/internal/testkit/bench/plot"
)

// plotCmd reads a sweep's lines on standard input, and writes SVG to standard output.
type plotCmd struct{}

func (plotCmd) Run() error {
	text, err := io.ReadAll(os.Stdin)
	if err != nil {
		return err
	}
	curves, err := plot.Parse(string(text))
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(plot.SVG(curves))
	return err
}
