package sessions

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/protocol/grid"
	"meridian/internal/statemachine/host/budgets"
	"meridian/internal/statemachine/machine"
)

func TestNoStampIsLostHoweverFewSpansThereAre(t *testing.T) {
	for seed := range uint64(50) {
		most, random := 1+int(seed%5), rand.New(rand.NewPCG(seed, 0))
		env := &machine.Env{Limits: &limits.Default().Shared, Now: grid.Time(time.Hour)}
		env.Limits.Host.StampSpans.Set(most)
		s, forgotten := new(Table), map[grid.Time]bool{}
		s.Init(nil, &budgets.Account{Ledger: &budgets.Ledger{Env: env, Limits: &env.Limits.Host}}, nil, new(Head), nil)
		for range 200 {
			stamp := grid.Time(max(1, math.MaxInt64>>random.IntN(40)-random.Int64N(3)<<random.IntN(40)))
			if random.IntN(8) > 0 {
				s.see(stamp)
				forgotten[stamp] = s.head.Forgotten.has(stamp)
			} else {
				s.forgetUpTo(stamp)
				for seen := range forgotten {
					forgotten[seen] = forgotten[seen] || seen <= stamp
				}
			}
			for seen, gone := range forgotten {
				if !s.head.Forgotten.has(seen) && (gone || !s.head.Seen.has(seen)) || max(len(s.head.Seen), len(s.head.Forgotten)) > most {
					t.Fatalf("seed %d: %d (forgotten: %v) among %v and %v", seed, seen, gone, s.head.Seen, s.head.Forgotten)
				}
			}
		}
	}
}
