// Plot draws bench reports and small tables as SVG, on its standard output.
//
//	go run ./tools/plot p99 before=old.json after=new.json >p99.svg
//	go run ./tools/plot stall big-state.json >stall.svg
//	go run ./tools/plot xy -title "Calls by groups" -y "calls/s" groups.csv >groups.svg
//
// A picture never flatters: a linear axis starts at zero, no value is clipped, a failed run is labelled
// so, and moves that can't be drawn are counted below it.
package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"os"
)

const usage = `usage: plot p99   [flags] [LABEL=]REPORT...   p99 second by second, with the orders marked
       plot stall [flags] [LABEL=]REPORT...   each move's stall and its control, by state size
       plot xy    [flags] TABLE.csv           each column against the first
flags: -title TEXT, -x TEXT, -y TEXT, -xscale and -yscale linear|log|bytes`

func main() {
	svg, err := draw(os.Args[1:])
	if err == nil {
		_, err = os.Stdout.WriteString(svg)
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, "plot:", err)
		os.Exit(1)
	}
}

func draw(args []string) (string, error) {
	if len(args) < 2 {
		return "", errors.New(usage)
	}
	flags := flag.NewFlagSet("plot", flag.ContinueOnError)
	title := flags.String("title", "", "the heading")
	x, xScale := flags.String("x", "", "the x axis's title"), flags.String("xscale", "", "linear, log or bytes")
	y, yScale := flags.String("y", "", "the y axis's title"), flags.String("yscale", "", "linear, log or bytes")
	if err := flags.Parse(args[1:]); err != nil {
		return "", err
	}
	c, err := read(args[0], flags.Args())
	if err != nil {
		return "", err
	}
	c.title = cmp.Or(*title, c.title)
	if err := errors.Join(c.x.set(*x, *xScale), c.y.set(*y, *yScale)); err != nil {
		return "", err
	}
	return c.svg()
}

func read(kind string, files []string) (*chart, error) {
	switch {
	case kind == "p99":
		reports, err := readReports(files)
		return p99Chart(reports), err
	case kind == "stall":
		reports, err := readReports(files)
		return stallChart(reports), err
	case kind == "xy" && len(files) == 1:
		table, err := os.Open(files[0])
		if err != nil {
			return nil, err
		}
		defer table.Close()
		return tableChart(table)
	}
	return nil, errors.New(usage)
}

// set overrides what is not given as empty.
func (a *axis) set(title, scale string) error {
	switch a.title = cmp.Or(title, a.title); scale {
	case "":
	case "linear", "log", "bytes":
		a.log, a.bytes = scale != "linear", scale == "bytes"
	default:
		return fmt.Errorf("a scale is linear, log or bytes, not %q", scale)
	}
	return nil
}
