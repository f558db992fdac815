package logqueue

import (
	"bufio"
	"fmt"
	"io"
	"testing"
	"testing/synctest"

	"github.com/prometheus/client_golang/prometheus/testutil"
)

func TestEachLineIsWrittenInOrderOrCounted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const length, lines = 1024, maxBytes/1024 + 100
		r, w := io.Pipe()
		q := New(w, nil)
		for i := range lines {
			fmt.Fprintf(q, "%0*d\n", length-1, i)
		}
		if got := testutil.ToFloat64(q.dropped); got != 100 {
			t.Errorf("%v lines were dropped, want 100", got)
		}

		out := bufio.NewScanner(r)
		for i := range lines - 100 {
			if !out.Scan() || out.Text() != fmt.Sprintf("%0*d", length-1, i) {
				t.Fatalf("line %d is %q", i, out.Text())
			}
		}
		synctest.Wait()
		fmt.Fprintln(q, "last")
		q.Close() // returns, although nobody reads
		if !out.Scan() || out.Text() != "last" {
			t.Errorf("after the reader came back: %q", out.Text())
		}
	})
}
