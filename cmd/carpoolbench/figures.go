package main

import (
	"fmt"
	"math"
	"slices"
)

// rounds holds the rates of two targets that were measured in turn, and their ratios.
type rounds struct{ ours, theirs, ratios []float64 }

// alternate measures both targets in each round. They take turns to go first, since a machine's speed drifts.
func alternate(n int, ours, theirs func() (rate float64, _ error)) (r rounds, err error) {
	for round := range n {
		var rates [2]float64
		for _, i := range []int{round % 2, 1 - round%2} {
			if rates[i], err = [2]func() (float64, error){ours, theirs}[i](); err != nil {
				return r, err
			}
		}
		r.ours, r.theirs, r.ratios = append(r.ours, rates[0]), append(r.theirs, rates[1]), append(r.ratios, rates[0]/rates[1])
	}
	return r, nil
}

func (r rounds) ratio() float64 { return median(r.ratios) }

// String returns three cells of a table: the median rates, and the median ratio with its range.
func (r rounds) String() string {
	return fmt.Sprintf("%.0f\t%.0f\t%.2f (%.2f-%.2f)", median(r.ours), median(r.theirs), r.ratio(), slices.Min(r.ratios), slices.Max(r.ratios))
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

// figures is one measure of each of several loads.
type figures struct {
	loads  []string
	values []float64
}

// add notes a ratio, unless its whole was not measured.
func (f *figures) add(load string, part, whole float64) {
	if whole > 0 {
		f.loads, f.values = append(f.loads, load), append(f.values, part/whole)
	}
}

func (f *figures) print(format, name string) {
	if len(f.values) == 0 {
		return
	}
	var logs float64
	for _, value := range f.values {
		logs += math.Log(value)
	}
	worst := slices.Min(f.values)
	fmt.Printf("%s: geometric mean of %d "+format+", worst "+format+" (%s)\n",
		name, len(f.values), math.Exp(logs/float64(len(f.values))), worst, f.loads[slices.Index(f.values, worst)])
}
