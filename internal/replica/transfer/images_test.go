package transfer

import (
	"slices"
	"strings"
	"testing"
)

func TestTheAccountThatReadsMostImagesGivesOneUp(t *testing.T) {
	for _, c := range []struct {
		readers string // of each image: a letter for each account, and - for an operator
		asker   string
		want    int
	}{
		{"a a a b", "c", 2},
		{"a a a b", "b", 2},
		{"a a a b", "a", -1},
		{"a a b", "b", -1},
		{"a a ab a-", "c", 1},
		{"ab ab ab", "c", 2},
		{"a b c", "d", -1},
		{"a b -", "", 1},
		{"- -", "", -1},
	} {
		s := new(Server)
		for _, accounts := range strings.Fields(c.readers) {
			m := new(image)
			for _, account := range accounts {
				m.readers = append(m.readers, exportReader{account: strings.Trim(string(account), "-")})
			}
			s.images = append(s.images, m)
		}
		if got := slices.Index(s.images, s.surplus(c.asker)); got != c.want {
			t.Errorf("of %q, image %d gives way to %q, want %d", c.readers, got, c.asker, c.want)
		}
	}
}
