package bench

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A Row is the key figures of one report.
type Row struct {
	File    string              `json:"file"`
	Verdict string              `json:"verdict"`
	Figures map[string]*float64 `json:"figures"`               // by the headings of the table; null if not measured
	Cause   string              `json:"stall_cause,omitempty"` // of the longest stall
}

var columns = []struct {
	heading  string
	decimals int
	of       func(*Report) *float64
}{
	{"calls/s", 0, func(r *Report) *float64 { return &r.Calls.PerS }},
	{"p50_ms", 1, func(r *Report) *float64 { return in(time.Millisecond, &r.Calls.P50) }},
	{"p99_ms", 1, func(r *Report) *float64 { return in(time.Millisecond, &r.Calls.P99) }},
	{"stall_ms", 1, func(r *Report) *float64 { return in(time.Millisecond, r.Moves.StallP99) }},
	{"control_ms", 1, func(r *Report) *float64 { return in(time.Millisecond, r.Moves.ControlP99) }},
	{"above_ms", 1, func(r *Report) *float64 { return in(time.Millisecond, r.Moves.AboveControl) }},
	{"moved", 0, func(r *Report) *float64 { return new(float64(r.Moves.Done)) }},
	{"moved_mib", 0, func(r *Report) *float64 { return new(mebibytes(r.Moves.Bytes)) }},
	{"order_s", 1, func(r *Report) *float64 { return in(time.Second, &r.Moves.SlowestOrder) }},
	{"slowed", 0, func(r *Report) *float64 { return new(float64(r.Moves.Slowed)) }},
	{"bystanders", 2, func(r *Report) *float64 { return r.BystanderRatio }},
	{"cooled_s", 1, func(r *Report) *float64 { return in(time.Second, r.Cooled) }},
	{"healed_s", 1, func(r *Report) *float64 { return in(time.Second, r.Healed) }},
	{"cpu_us", 0, func(r *Report) *float64 { return r.CPUPerCall }},
	{"rss_mib", 0, func(r *Report) *float64 { return r.PeakRSS }},
	{"disk_mib", 0, func(r *Report) *float64 { return r.PeakDisk }},
}

func in[D ~int64](unit time.Duration, d *D) *float64 {
	if d == nil {
		return nil
	}
	return new(float64(*d) / float64(unit))
}

// ReadRows reads the reports in the given files and folders, in the order of their names. It passes over JSON
// that is not a report, but not over any that is damaged: a table must leave no run out.
func ReadRows(paths []string) (rows []Row, err error) {
	for _, root := range paths {
		err := filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
			if err != nil || entry.IsDir() || filepath.Ext(path) != ".json" {
				return err
			}
			text, err := os.ReadFile(path)
			if err != nil {
				return err
			}
			var head struct{ Verdict, Workload string }
			if json.Valid(text) && (json.Unmarshal(text, &head) != nil || head.Verdict == "" || head.Workload == "") {
				return nil
			}
			r, err := ReadReport(path)
			if err == nil {
				rows = append(rows, rowOf(path, r))
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	if len(rows) == 0 {
		return nil, fmt.Errorf("there is no report in %s", strings.Join(paths, ", "))
	}
	slices.SortStableFunc(rows, func(a, b Row) int { return strings.Compare(filepath.Base(a.File), filepath.Base(b.File)) })
	return rows, nil
}

func rowOf(file string, r *Report) Row {
	row := Row{File: file, Verdict: r.Verdict, Figures: map[string]*float64{}}
	for _, c := range columns {
		row.Figures[c.heading] = c.of(r)
	}
	for _, m := range r.Moves.Each {
		if m.Stall != nil && m.StallCause != nil && r.Moves.StallMax != nil && *m.Stall == *r.Moves.StallMax {
			row.Cause = *m.StallCause
		}
	}
	return row
}

// Table returns the headings, the rows' cells, and for several rows the median and the largest of each column.
// Of two middle values the median is the larger. A column with no figure at all is left out.
func Table(rows []Row) [][]any {
	cells := [][]any{{"report", "verdict"}}
	for _, row := range rows {
		cells = append(cells, []any{strings.TrimSuffix(filepath.Base(row.File), ".json"), row.Verdict})
	}
	if len(rows) > 1 {
		cells = append(cells, []any{"median", ""}, []any{"largest", ""})
	}
	for _, c := range columns {
		text := func(v float64) string { return strconv.FormatFloat(v, 'f', c.decimals, 64) }
		column := []string{c.heading}
		var values []float64
		for _, row := range rows {
			cell := "-"
			if v := row.Figures[c.heading]; v != nil {
				cell, values = text(*v), append(values, *v)
			}
			column = append(column, cell)
		}
		if len(values) == 0 {
			continue
		}
		slices.Sort(values)
		column = append(column, text(values[len(values)/2]), text(values[len(values)-1]))
		for i := range cells {
			cells[i] = append(cells[i], column[i])
		}
	}
	cells[0] = append(cells[0], "stall_cause")
	for i, row := range rows {
		cells[i+1] = append(cells[i+1], row.Cause)
	}
	return cells
}
