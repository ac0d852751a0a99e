package main

import (
	"encoding/xml"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian/internal/testing/bench"
)

func TestTicksAreRoundAndEncloseTheValues(t *testing.T) {
	for _, c := range []struct {
		axis      axis
		low, high float64
		want      string
	}{
		{axis{}, 0.5, 59.5, "0,10,20,30,40,50,60"},
		{axis{}, 0.1, 0.35, "0,0.05,0.1,0.15,0.2,0.25,0.3,0.35"},
		{axis{}, 9000, 130_000, "0,20k,40k,60k,80k,100k,120k,140k"},
		{axis{log: true}, 3, 40, "2,5,10,20,50"},
		{axis{log: true}, 10, 10, "10,20"},
		{axis{log: true}, 0.4, 2500, "0.1,1,10,100,1000,10000"},
		{axis{log: true, bytes: true}, 4 << 10, 1 << 30, "1 KiB,32 KiB,1 MiB,32 MiB,1 GiB"},
	} {
		c.axis.fit(c.low, c.high)
		var labels []string
		for _, tick := range c.axis.ticks {
			labels = append(labels, c.axis.label(tick))
		}
		if got := strings.Join(labels, ","); got != c.want {
			t.Errorf("%v to %v: ticks %s, want %s", c.low, c.high, got, c.want)
		}
	}
}

// The report is written by bench itself, so that a renamed field fails here.
func TestDrawsWhatBenchWrites(t *testing.T) {
	ms := func(n time.Duration) bench.Millis { return bench.Millis(n * time.Millisecond) }
	second := bench.Seconds(time.Second)
	r := bench.Report{
		Verdict: "fail",
		Series:  bench.Series{CallSeries: bench.CallSeries{P99: []bench.Millis{ms(4), 0, ms(90)}}},
		Control: &bench.Control{Series: bench.Series{CallSeries: bench.CallSeries{P99: []bench.Millis{ms(4), ms(5), ms(4)}}}},
		Orders:  []bench.OrderReport{{At: second, Took: second}},
		Moves:   bench.Moves{Each: []bench.Move{{Bytes: 4096, Committed: &second, Stall: new(ms(20)), Control: new(ms(6))}, {Bytes: 1}}},
	}
	path := filepath.Join(t.TempDir(), "run.json")
	if err := r.Write(path); err != nil {
		t.Fatal(err)
	}
	for kind, wanted := range map[string][]string{
		"p99":   {"a &lt; b (failed), no moves", "an order", ">100 ms<"},
		"stall": {"same window with no move", "1 of 2 moves are not shown", "4 KiB"},
	} {
		svg, err := draw([]string{kind, "a < b=" + path})
		if err == nil {
			err = xml.Unmarshal([]byte(svg), new(struct{}))
		}
		if err != nil {
			t.Fatalf("%s: %v", kind, err)
		}
		for _, want := range wanted {
			if !strings.Contains(svg, want) || strings.Contains(svg, "NaN") {
				t.Errorf("%s: want %q and no NaN in\n%s", kind, want, svg)
			}
		}
	}
}

func TestTables(t *testing.T) {
	for table, good := range map[string]bool{
		"groups,old,new\n1,5,\n2,9,12\n": true,
		"groups,old\n":                   false,
		"groups,old\n1,\n":               false,
		"groups,old\n1,many\n":           false,
		"groups,old\n1,Inf\n":            false,
	} {
		path := filepath.Join(t.TempDir(), "table.csv")
		if err := os.WriteFile(path, []byte(table), 0o600); err != nil {
			t.Fatal(err)
		}
		if _, err := draw([]string{"xy", path}); (err == nil) != good {
			t.Errorf("%q: %v", table, err)
		}
	}
}
