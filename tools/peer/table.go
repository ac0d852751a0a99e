//go:build linux

package main

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/dustin/go-humanize"
)

// print writes the comparison as Markdown.
func (c *comparison) print(w io.Writer) {
	o := c.Options
	fmt.Fprintf(w, "Meridian against Restate %s (%d partitions, %d SDK processes): %d replicas each, on %d cores, and the generator on %d more.\n",
		c.Restate, o.Partitions, o.SDKProcesses, replicas, o.Cores-o.GeneratorCores, o.GeneratorCores)
	fmt.Fprintf(w, "Medians of %d alternating runs of %v, with the range in brackets. Every answer was checked.\n\n", o.Repeats, o.Duration)
	heading(w, "work", "system", "callers", "calls/s", "p50 ms", "p99 ms", "CPU µs a call", "cores busy", "generator's")
	for _, work := range works {
		for _, name := range []string{restateName, meridianName, pipelinedName} {
			c.printLoad(w, work.name, name)
		}
	}
	if len(c.Moves) == 0 {
		return
	}
	fmt.Fprintln(w)
	heading(w, "system", "moves", "longest wait across a move, ms", "with no move, ms", "from order to end, ms", "calls resent")
	for _, name := range []string{restateName, meridianName} {
		c.printMoves(w, name)
	}
}

func (c *comparison) printLoad(w io.Writer, work, name string) {
	var rate, p50, p99, cpu, busy, generator []float64
	var callers int
	for _, r := range c.Loads {
		if r.Work == work && r.System == name {
			rate, p50, p99, cpu = append(rate, r.PerSecond), append(p50, r.P50), append(p99, r.P99), append(cpu, r.CPU)
			busy, generator, callers = append(busy, r.Busy), append(generator, r.GeneratorCPU), r.Callers
		}
	}
	if rate != nil {
		row(w, work, name, humanize.Comma(int64(callers)), spread(rate), figure(median(p50)), spread(p99), spread(cpu),
			fmt.Sprintf("%.1f", median(busy)), fmt.Sprintf("%.1f", median(generator)))
	}
}

func (c *comparison) printMoves(w io.Writer, name string) {
	var waits, controls, took []float64
	var resends int
	for _, r := range c.Moves {
		if r.System == name {
			waits, controls, took = append(waits, r.Moves...), append(controls, r.Control), append(took, r.Took...)
			resends += r.Resends
		}
	}
	if waits != nil {
		row(w, name, strconv.Itoa(len(waits)), spread(waits), spread(controls), spread(took), strconv.Itoa(resends))
	}
}

func row(w io.Writer, cells ...string) { fmt.Fprintf(w, "| %s |\n", strings.Join(cells, " | ")) }

func heading(w io.Writer, cells ...string) {
	row(w, cells...)
	fmt.Fprintf(w, "|%s\n", strings.Repeat("---|", len(cells)))
}

func median(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}

func spread(values []float64) string {
	if len(values) == 1 {
		return figure(values[0])
	}
	return fmt.Sprintf("%s (%s to %s)", figure(median(values)), figure(slices.Min(values)), figure(slices.Max(values)))
}

func figure(v float64) string {
	if v < 10 {
		return fmt.Sprintf("%.1f", v)
	}
	return humanize.Comma(int64(math.Round(v)))
}
