package process

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestBackgroundWorkWaitsForIdleTimeButNotForEver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := &turns{born: time.Now(), few: true}
		rest := func(name string, wantRest, wantStint time.Duration) {
			began := turns.now()
			turns.rest(began, false)
			if rest, stint := time.Duration(turns.now()-began), time.Duration(turns.stintEndsAt.Load()-turns.now()); rest != wantRest || stint != wantStint {
				t.Errorf("%s: it rested for %v and may work for %v, want %v and %v", name, rest, stint, wantRest, wantStint)
			}
		}
		rest("on an idle core", 0, shortestStint)
		turns.compute(1)
		time.AfterFunc(time.Millisecond, func() { turns.compute(-1) })
		rest("behind an entry", time.Millisecond, shortestStint)
		turns.compute(1)
		rest("on a full core", longestRest, longestRest/restPerStint)
		turns.hurry()
		rest("in a hurry", 0, shortestStint)
		time.Sleep(hurryTime)
		rest("after the hurry", longestRest, longestRest/restPerStint)
	})
}

func TestOnTwoCoresHurriedWorkGivesWayToEntriesToo(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		turns := &turns{born: time.Now(), few: true, two: true}
		turns.compute(1)
		turns.rest(0, true)
		if rest, stint := turns.now(), turns.stintEndsAt.Load()-turns.now(); rest == 0 || stint*hurriedRestPerStint != rest {
			t.Errorf("it rested for %v and may work for %v", time.Duration(rest), time.Duration(stint))
		}
	})
}
