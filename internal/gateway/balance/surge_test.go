package balance

import (
	"cmp"
	"slices"
	"testing"
	"time"
)

func TestOnlyABacklogThatMoreCallsKeepRaisingIsASurge(t *testing.T) {
	const usual, pause = 0.4, 35 * time.Millisecond
	usualLoads := map[string]float64{"a group that was full": 0.9}
	for name, c := range map[string]struct {
		backlogs   []int64
		load, work float64
		want       Verdict
	}{
		"a surge":                     {[]int64{200, 400, 600, 800}, 1, 0.8, Lasting},
		"a surge that is uneven":      {[]int64{200, 400, 390, 600, 610, 800}, 1, 0.8, Lasting},
		"a burst":                     {[]int64{2000, 1800, 1600}, 1, 0.8, Passing},
		"a spike":                     {[]int64{200, 400, 600, 550, 500}, 1, 0.8, Passing},
		"a fixed number of calls":     {slices.Repeat([]int64{1000, 1020, 1040, 1020}, 4)[:13], 1, 0.8, Passing},
		"a slight excess":             {[]int64{1000, 1030, 1060, 1090, 1120, 1150, 1180, 1210, 1240, 1270}, 1, 0.8, Lasting},
		"few calls":                   {[]int64{15, 20, 25, 30, 35, 41, 47}, 1, 0.8, Lasting},
		"a group that was full":       {[]int64{200, 400, 600, 800}, 1, 0.4, Lasting},
		"slow machines":               {[]int64{200, 400, 600, 800}, 1, 0.3, Passing},
		"calls that wait for a quota": {[]int64{200, 400, 600, 800}, 0.6, 0.5, Passing},
	} {
		s := Surge{Peak: 10, UsualLoad: cmp.Or(usualLoads[name], 0.5), UsualWork: usual}
		for i, backlog := range c.backlogs {
			want := Unsure
			if i == len(c.backlogs)-1 {
				want = c.want
			}
			if got := s.Look(SurgeReading{backlog, time.Duration(i) * pause, c.load, c.work}, DefaultHot); got != want {
				t.Errorf("%s: look %d gives %d, want %d", name, i, got, want)
			}
		}
	}
}

func TestOnlyMovesWithLittleToCopyHelpSoon(t *testing.T) {
	g := Grid{{ID: 0, Busy: 1.5}, {ID: 1}}
	moves := func(n int, s Service) (moves []Move) {
		for range n {
			moves = append(moves, Move{s, 0, 1})
		}
		return moves
	}
	for name, c := range map[string]struct {
		moves []Move
		want  bool
	}{
		"small services":   {moves(8, Service{Busy: 0.1, Bytes: 1 << 20}), true},
		"too few":          {moves(4, Service{Busy: 0.1, Bytes: 1 << 20}), false},
		"too many bytes":   {moves(8, Service{Busy: 0.1, Bytes: 30 << 20}), false},
		"a large one":      {moves(1, Service{Busy: 0.8, Bytes: 40 << 20}), false},
		"that, staged":     {moves(1, Service{Busy: 0.8, Bytes: 1 << 30, Staged: &Staged{To: 1, Ready: true}}), true},
		"both, and enough": {append(moves(1, Service{Busy: 0.2, Bytes: 1 << 30}), moves(6, Service{Busy: 0.1})...), true},
	} {
		if got := g.SoonKeepsUp(0, c.moves); got != c.want {
			t.Errorf("%s: %t", name, got)
		}
	}
}
