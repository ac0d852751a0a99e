package main

import (
	"encoding/json"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strings"
)

// A report is the part of a bench report that is drawn.
type report struct {
	label string

	Verdict string
	Series  seconds
	Control *struct{ Series seconds }
	Orders  []struct {
		At   float64 `json:"at_s"`
		Took float64 `json:"took_s"`
	}
	Moves struct {
		Each []struct {
			Bytes     float64
			Committed *float64 `json:"committed_s"`
			Stall     *float64 `json:"stall_ms"`
			Control   *float64 `json:"control_ms"`
		}
	}
}

type seconds struct {
	P99 []float64 `json:"p99_ms"`
}

// readReports takes arguments of the form [LABEL=]FILE.
func readReports(args []string) (reports []report, err error) {
	for _, arg := range args {
		label, path, labelled := strings.Cut(arg, "=")
		if !labelled {
			label, path = strings.TrimSuffix(filepath.Base(arg), ".json"), arg
		}
		text, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		r := report{label: label}
		if err := json.Unmarshal(text, &r); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if r.Verdict == "fail" {
			r.label += " (failed)"
		}
		reports = append(reports, r)
	}
	return reports, nil
}

// points puts each second's p99 at its middle. A second with no answered call is a gap.
func (s seconds) points() (points []point) {
	for i, p99 := range s.P99 {
		if p99 == 0 {
			p99 = math.NaN()
		}
		points = append(points, point{float64(i) + 0.5, p99})
	}
	return points
}

func p99Chart(reports []report) *chart {
	c := &chart{title: "p99 wait, second by second", x: axis{title: "seconds"}, y: axis{title: "p99", log: true, millis: true}}
	for i, r := range reports {
		c.series = append(c.series, series{label: r.label, colour: i, points: r.Series.points(), line: true})
		if r.Control != nil {
			c.series = append(c.series, series{label: r.label + ", no moves", colour: i, points: r.Control.Series.points(), line: true, faint: true})
		}
		for _, o := range r.Orders {
			c.spans = append(c.spans, span{o.At, o.At + o.Took, i})
		}
	}
	return c
}

func stallChart(reports []report) *chart {
	c := &chart{
		title: "Each move's stall, by the size of its state",
		x:     axis{title: "state moved", log: true, bytes: true},
		y:     axis{title: "longest wait", log: true, millis: true},
	}
	for i, r := range reports {
		stalls := series{label: r.label, colour: i, dots: true}
		controls := series{label: r.label + ", same window with no move", colour: i, dots: true, faint: true}
		for _, m := range r.Moves.Each {
			if m.Committed == nil || m.Stall == nil {
				continue
			}
			size := max(m.Bytes, 1)
			stalls.points = append(stalls.points, point{size, *m.Stall})
			if m.Control != nil {
				controls.points = append(controls.points, point{size, *m.Control})
			}
		}
		if c.series = append(c.series, stalls); controls.points != nil {
			c.series = append(c.series, controls)
		}
		if n := len(r.Moves.Each); len(stalls.points) < n {
			c.notes = append(c.notes, fmt.Sprintf("%s: %d of %d moves are not shown, as they were not committed or not measured.", r.label, n-len(stalls.points), n))
		}
	}
	return c
}
