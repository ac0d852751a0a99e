package sandbox

import (
	"fmt"
	"testing"

	"meridian/internal/sandbox/native"
)

// Each replica chooses for itself which runs it notes.
func TestARunIsTheSameWhenItsFootprintIsNoted(t *testing.T) {
	plain, noted := probe(t), probe(t).(*instance)
	for _, method := range []string{"empty", "panic", "recurse", "typical", "allocate", "churn", "compute", "store", "hoard"} {
		for _, fuel := range []int64{500, 9_000, 60_000, MaxFuel} {
			run := func(p Program) string {
				h := newRecorder()
				used, err := p.Run(h, callOf(method, "some words"), fuel)
				return fmt.Sprintf("%d fuel, %v, %q, %q", used, err, h.reply, h.effects)
			}
			noted.footprints = footprints{}
			want := run(plain)
			for _, how := range []string{"noted", "fetched"} {
				noted.Rest()
				if got := run(noted); got != want {
					t.Errorf("%s, %s with %d fuel gave %s, and not %s", how, method, fuel, got, want)
				}
			}
		}
	}
}

func TestEachMethodHasItsOwnFootprint(t *testing.T) {
	p := probe(t).(*instance)
	if _, err := native.Records(p.handle); err != nil {
		t.Fatal(err)
	}
	p.Rest()
	runCall(p, "allocate", "x")
	runCall(p, "empty", "x")
	if large, small := p.footprints.lists[0].Bytes(), p.footprints.lists[1].Bytes(); small < 8<<10 || large < 2*small {
		t.Errorf("allocating touches %d bytes, and doing nothing %d", large, small)
	}
}
