package admin

import (
	"testing"
	"time"

	"meridian/internal/protocol/grid"
)

func TestExplainingReadsNoMoreSpansWhenWaitsAreLong(t *testing.T) {
	const span = 10 * time.Minute
	for _, each := range []int64{1_000, 100_000, 2_000_000} {
		var b spanBudget
		var read int64
		start := grid.Time(time.Hour)
		for now := start; now < start.Add(span); now = now.Add(recordEvery) {
			for ; b.allows(now); read += each {
				b.spend(now, each)
			}
		}
		least := int64(span.Seconds() * spansPerSecond)
		if most := least + int64(spanCredit.Seconds()*spansPerSecond) + each; read < least || read > most {
			t.Errorf("with %d spans for each call, %d were read; want %d to %d", each, read, least, most)
		}
	}
}
