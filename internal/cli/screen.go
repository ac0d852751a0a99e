package cli

import (
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"
)

// A screen is a few lines at the bottom of a terminal that are drawn again and again.
type screen struct {
	file  *os.File
	drawn int // lines
}

// openScreen returns nil unless w is a terminal that can move its cursor.
func openScreen(w io.Writer) *screen {
	f, ok := w.(*os.File)
	if !ok || !term.IsTerminal(int(f.Fd())) || os.Getenv("TERM") == "dumb" {
		return nil
	}
	return &screen{file: f}
}

// draw replaces what was last drawn. It cuts the text to fit, because the
// cursor can't get back over a line that has wrapped or scrolled away.
func (s *screen) draw(text string) {
	width, height, err := term.GetSize(int(s.file.Fd()))
	if err != nil || width < 2 || height < 2 {
		width, height = 80, 24
	}
	var b strings.Builder
	if s.drawn > 0 {
		fmt.Fprintf(&b, "\x1b[%dF", s.drawn)
	}
	s.drawn = 0
	for line := range strings.Lines(text) {
		if s.drawn == height-1 {
			break
		}
		runes := []rune(strings.TrimSuffix(line, "\n"))
		b.WriteString(string(runes[:min(len(runes), width-1)]) + "\x1b[K\n")
		s.drawn++
	}
	fmt.Fprint(s.file, b.String(), "\x1b[J")
}

// clear takes the drawing away.
func (s *screen) clear() { s.draw("") }
