package prefetch

import "testing"

func TestLoadReadsOneByteInEachLinesLengthAndNothingOutside(t *testing.T) {
	memory := make([]byte, 8<<10)
	for from := range 2 * lineSize {
		for _, size := range []int{1, lineSize - 1, lineSize, lineSize + 1, usualBytes, 5000} {
			end := from + min(size, usualBytes)
			for i := range memory {
				if memory[i] = 100; from <= i && i < end {
					memory[i] = 1
				}
			}
			if got, want := Load(Slice(memory[from:from:from+size])), byte((end-from+lineSize-1)/lineSize); got != want {
				t.Fatalf("%d bytes from %d add up to %d, not %d", size, from, got, want)
			}
		}
	}
}

func TestListTakesEmptySpansAndTooMany(t *testing.T) {
	var l List
	for range len(l.spans) {
		l.Add(Of[int](nil), Slice[int](nil), Slice([]int{}), Of(&l))
	}
	if l.Load(); l.n != len(l.spans) {
		t.Errorf("a full list has %d spans", l.n)
	}
	if l.Clear(); l != (List{}) {
		t.Error("a cleared list keeps memory alive")
	}
}
