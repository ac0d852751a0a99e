package main

import (
	"errors"
	"fmt"
	"html"
	"math"
	"strings"
	"unicode/utf8"
)

type chart struct {
	title  string
	x, y   axis
	series []series
	spans  []span
	notes  []string // what the picture leaves out
}

type series struct {
	label  string
	colour int
	points []point // one that an axis can't show breaks the line
	line   bool
	dots   bool
	faint  bool // dashed, with hollow dots: a control
}

type point struct{ x, y float64 }

// A span marks a stretch of the x axis: an order, from when it was given until its last move ended.
type span struct {
	from, to float64
	colour   int
}

const (
	width, plotHeight = 760.0, 300.0
	left, right       = 84.0, width - 30
	rowHeight         = 20.0
	letterWidth       = 7.4 // on the wide side, as the reader's font is unknown
	ink, rule         = "#24292f", "#e3e6ea"
)

// The colours are Okabe and Ito's, which colour-blind readers can tell apart.
var colours = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00", "#56b4e9"}

func colour(i int) string { return colours[i%len(colours)] }

// A drawing is a chart on its way to SVG.
type drawing struct {
	*chart
	strings.Builder
	top, bottom float64 // of the plot
}

func (c *chart) svg() (string, error) {
	if err := c.fit(); err != nil {
		return "", err
	}
	d := &drawing{chart: c}
	d.text(16, 26, `font-size="16" font-weight="600"`, c.title)
	d.top = d.legend(50) + 26
	d.bottom = d.top + plotHeight
	d.axes()
	for _, s := range c.spans {
		d.span(s, d.px(s.from), d.px(s.to), d.top, d.bottom)
	}
	for _, s := range c.series {
		d.plot(s)
	}
	height := d.bottom + 56
	for _, note := range c.notes {
		d.text(16, height+6, `font-size="12" opacity=".7"`, note)
		height += rowHeight
	}
	// The white ground keeps it legible on a dark page.
	return fmt.Sprintf(`<svg xmlns="http://www.w3.org/2000/svg" width="%[1]g" height="%[2]g" viewBox="0 0 %[1]g %[2]g" role="img" font-family="system-ui, sans-serif" font-size="13" fill="%s">
<title>%s</title>
<rect width="100%%" height="100%%" fill="#fff"/>
%s</svg>
`, width, height, ink, html.EscapeString(c.title), d.String()), nil
}

func (c *chart) shows(p point) bool { return c.x.shows(p.x) && c.y.shows(p.y) }

func (c *chart) fit() error {
	low, high := point{math.Inf(1), math.Inf(1)}, point{math.Inf(-1), math.Inf(-1)}
	for _, s := range c.series {
		for _, p := range s.points {
			if c.shows(p) {
				low, high = point{min(low.x, p.x), min(low.y, p.y)}, point{max(high.x, p.x), max(high.y, p.y)}
			}
		}
	}
	if low.x > high.x {
		return errors.New("there is nothing to draw")
	}
	c.x.fit(low.x, high.x)
	c.y.fit(low.y, high.y)
	return nil
}

func (d *drawing) px(x float64) float64 { return left + min(d.x.place(x), 1)*(right-left) }
func (d *drawing) py(y float64) float64 { return d.bottom - d.y.place(y)*plotHeight }

func (d *drawing) element(format string, args ...any) { fmt.Fprintf(d, format+"\n", args...) }

func (d *drawing) text(x, y float64, attributes, text string) {
	d.element(`<text x="%.1f" y="%.1f" %s>%s</text>`, x, y, attributes, html.EscapeString(text))
}

// legend flows the series' labels into rows from y on, and returns the last row's y.
func (d *drawing) legend(y float64) float64 {
	x := 16.0
	entry := func(label string, sample func()) {
		room := 46 + letterWidth*float64(utf8.RuneCountInString(label))
		if x > 16 && x+room > width {
			x, y = 16, y+rowHeight
		}
		sample()
		d.text(x+30, y+4, `text-anchor="start"`, label)
		x += room
	}
	for _, s := range d.series {
		entry(s.label, func() { d.mark(s, fmt.Sprintf("M%.1f %.1fh24", x, y), []point{{x + 12, y}}) })
	}
	if len(d.spans) > 0 {
		entry("an order, to its last move's end", func() { d.span(d.spans[0], x+4, x+22, y-7, y+7) })
	}
	return y
}

func (d *drawing) axes() {
	for _, tick := range d.y.ticks {
		d.element(`<path d="M%g %.1fH%g" stroke="%s"/>`, left, d.py(tick), right, rule)
		d.text(left-8, d.py(tick)+4, `text-anchor="end"`, d.y.label(tick))
	}
	for _, tick := range d.x.ticks {
		d.element(`<path d="M%.1f %gv5" stroke="%s"/>`, d.px(tick), d.bottom, ink)
		d.text(d.px(tick), d.bottom+20, `text-anchor="middle"`, d.x.label(tick))
	}
	d.element(`<path d="M%g %gH%g" stroke="%s"/>`, left, d.bottom, right, ink)
	d.text((left+right)/2, d.bottom+42, `text-anchor="middle"`, d.x.title)
	d.text(-(d.top+d.bottom)/2, 22, `text-anchor="middle" transform="rotate(-90)"`, d.y.title)
}

func (d *drawing) span(s span, from, to, top, bottom float64) {
	d.element(`<path d="M%.1f %gH%.1fV%gH%.1fz" fill="%s" opacity=".1"/>`, from, top, to, bottom, from, colour(s.colour))
	d.element(`<path d="M%.1f %gV%g" stroke="%s" opacity=".6"/>`, from, top, bottom, colour(s.colour))
}

func (d *drawing) plot(s series) {
	var path strings.Builder
	var placed []point
	joined := false
	for _, p := range s.points {
		if !d.shows(p) {
			joined = false
			continue
		}
		p = point{d.px(p.x), d.py(p.y)}
		if !joined { // the round cap on this empty stroke shows a point with no neighbours
			fmt.Fprintf(&path, "M%.1f %.1f", p.x, p.y)
		}
		fmt.Fprintf(&path, "L%.1f %.1f", p.x, p.y)
		placed, joined = append(placed, p), true
	}
	d.mark(s, path.String(), placed)
}

// mark draws a path and dots, given in pixels, in a series' style.
func (d *drawing) mark(s series, path string, dots []point) {
	stroke, fill := `stroke-width="2"`, colour(s.colour)
	if s.faint {
		stroke, fill = `stroke-width="1.2" stroke-dasharray="3 4"`, "none"
	}
	if s.line {
		d.element(`<path d="%s" fill="none" stroke="%s" %s stroke-linejoin="round" stroke-linecap="round"/>`, path, colour(s.colour), stroke)
	}
	if s.dots {
		d.element(`<g fill="%s" fill-opacity=".7" stroke="%s">`, fill, colour(s.colour))
		for _, p := range dots {
			d.element(`<circle cx="%.1f" cy="%.1f" r="3.5"/>`, p.x, p.y)
		}
		d.element(`</g>`)
	}
}
