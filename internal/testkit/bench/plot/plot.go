// Package plot draws p99 latency against offered load, as SVG.
package plot

import (
	"bytes"
	"errors"
	"fmt"
	"html"
	"math"
	"strings"
)

// Point is a rate in statements a second and its p99 in milliseconds.
type Point struct{ Rate, P99 float64 }

// Curve is one target's points. Its name has no spaces.
type Curve struct {
	Name   string
	Points []Point
}

// String returns the curve as a line that Parse reads.
func (c Curve) String() string {
	parts := []string{c.Name}
	for _, p := range c.Points {
		parts = append(parts, fmt.Sprintf("%.0f:%.2f", p.Rate, p.P99))
	}
	return strings.Join(parts, " ")
}

// Parse reads curves, one a line.
func Parse(text string) (curves []Curve, err error) {
	for line := range strings.Lines(text) {
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		curve := Curve{Name: words[0]}
		for _, word := range words[1:] {
			var p Point
			if _, err := fmt.Sscanf(word, "%g:%g", &p.Rate, &p.P99); err != nil || !(p.Rate > 0 && p.Rate < 1e12 && p.P99 >= 0) {
				return nil, fmt.Errorf("%q is not RATE:P99", word)
			}
			curve.Points = append(curve.Points, p)
		}
		curves = append(curves, curve)
	}
	if curves == nil {
		return nil, errors.New("no curves")
	}
	return curves, nil
}

// The frame of the plot in pixels, and its logarithmic range of latency.
const (
	width, height            = 760, 420
	left, right, top, bottom = 64, 730, 24, 366
	lowest, highest          = 0.5, 1000.0
)

var colours = [...]string{"#6b6b6b", "#d55e00", "#0072b2", "#009e73"}

// SVG draws the curves. A point beyond the range of latency is drawn at its edge.
func SVG(curves []Curve) []byte {
	maxRate := 1.0
	for _, c := range curves {
		for _, p := range c.Points {
			maxRate = max(maxRate, p.Rate)
		}
	}
	tick := tickSize(maxRate)
	maxRate = math.Ceil(maxRate/tick) * tick
	x := func(rate float64) float64 { return left + (right-left)*rate/maxRate }
	y := func(ms float64) float64 {
		return bottom - (bottom-top)*math.Log(min(max(ms, lowest), highest)/lowest)/math.Log(highest/lowest)
	}

	var out bytes.Buffer
	draw := func(format string, args ...any) { fmt.Fprintf(&out, format+"\n", args...) }
	draw(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %d %d" font-family="sans-serif" font-size="13">`, width, height)
	draw(`<rect width="100%%" height="100%%" fill="white"/>`)
	for _, ms := range []float64{1, 2.5, 10, 25, 100, 250, 1000} {
		draw(`<path d="M%d %.1fH%d" stroke="#ddd"/><text x="%d" y="%.1f" text-anchor="end">%g</text>`, left, y(ms), right, left-8, y(ms)+4, ms)
	}
	for rate := 0.0; rate <= maxRate; rate += tick {
		draw(`<path d="M%.1f %dV%d" stroke="#ddd"/><text x="%.1f" y="%d" text-anchor="middle">%g</text>`, x(rate), top, bottom, x(rate), bottom+18, rate/1000)
	}
	draw(`<text x="%d" y="%d" text-anchor="middle">offered load, thousand rows a second</text>`, (left+right)/2, height-12)
	draw(`<text transform="translate(18 %d) rotate(-90)" text-anchor="middle">p99 latency, ms</text>`, (top+bottom)/2)
	for i, c := range curves {
		colour := colours[i%len(colours)]
		var line []string
		for _, p := range c.Points {
			line = append(line, fmt.Sprintf("%.1f,%.1f", x(p.Rate), y(p.P99)))
			draw(`<circle cx="%.1f" cy="%.1f" r="3.5" fill="%s"/>`, x(p.Rate), y(p.P99), colour)
		}
		draw(`<polyline points="%s" fill="none" stroke="%s" stroke-width="2"/>`, strings.Join(line, " "), colour)
		draw(`<text x="%d" y="%d" text-anchor="end" font-weight="bold" fill="%s">%s</text>`, right-10, bottom+4-18*(len(curves)-i), colour, html.EscapeString(c.Name))
	}
	draw(`</svg>`)
	return out.Bytes()
}

// tickSize returns a round step that divides a range into at most ten parts.
func tickSize(limit float64) float64 {
	for decade := 1.0; ; decade *= 10 {
		for _, step := range []float64{decade, 2 * decade, 5 * decade} {
			if limit/step <= 10 {
				return step
			}
		}
	}
}
