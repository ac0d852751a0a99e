package cli

import (
	"fmt"
	"io"
	"math"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"

	"github.com/dustin/go-humanize"
)

// A table lines up columns of text. Nothing is written until flush.
type table struct {
	out  io.Writer
	text *strings.Builder
	w    *tabwriter.Writer
}

func newTable(w io.Writer, headings ...any) table {
	t := table{out: w, text: new(strings.Builder)}
	t.w = tabwriter.NewWriter(t.text, 0, 0, 2, ' ', 0)
	if len(headings) > 0 {
		t.row(headings...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, c := range cells {
		texts[i] = printable(fmt.Sprint(c))
	}
	fmt.Fprintln(t.w, strings.Join(texts, "\t"))
}

func (t table) flush() {
	t.w.Flush()
	for line := range strings.Lines(t.text.String()) {
		fmt.Fprintln(t.out, strings.TrimRight(line, " \n"))
	}
}

// phrases are printed with commas between them.
type phrases []string

func (p *phrases) addIf(condition bool, format string, args ...any) {
	if condition {
		*p = append(*p, fmt.Sprintf(format, args...))
	}
}

func (p phrases) String() string { return strings.Join(p, ", ") }

// printable replaces control characters. Services choose some of the text that
// we show, such as the reason for a reject, and must not steer the terminal.
func printable(s string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsGraphic(r) {
			return r
		}
		return ' '
	}, s)
}

func sizeText(bytes int64) string { return humanize.IBytes(uint64(max(bytes, 0))) }

func countText(n float64) string { return humanize.Comma(int64(math.Round(n))) }

func percentText(share float64) string {
	if share > 0 && share < 0.095 {
		return fmt.Sprintf("%.1f%%", 100*share)
	}
	return fmt.Sprintf("%.0f%%", 100*share)
}

// durationText keeps two or three digits, which is all that a reader takes in.
func durationText(d time.Duration) string {
	switch {
	case d >= time.Minute:
		d = d.Round(time.Second)
	case d >= time.Second:
		d = d.Round(100 * time.Millisecond)
	case d >= 10*time.Millisecond:
		d = d.Round(time.Millisecond)
	default:
		d = d.Round(100 * time.Microsecond)
	}
	return d.String()
}

// counted returns "1 move" or "2 moves".
func counted(n int, noun string) string {
	if n != 1 {
		noun += "s"
	}
	return humanize.Comma(int64(n)) + " " + noun
}

// barText draws a share between 0 and 1.
func barText(share float64, width int) string {
	full := int(math.Round(min(max(share, 0), 1) * float64(width)))
	return strings.Repeat("█", full) + strings.Repeat("░", width-full)
}

func timeText(t time.Time) string { return t.Local().Format(time.DateTime) }

func onOff(on bool) string {
	if on {
		return "on"
	}
	return "off"
}
