package main

import (
	"strings"
	"sync"
	"testing"

	"meridian/internal/testing/slow"
)

type transcript struct {
	sync.Mutex
	strings.Builder
}

func (t *transcript) Write(b []byte) (int, error) {
	t.Lock()
	defer t.Unlock()
	return t.Builder.Write(b)
}

func TestTheShopChargesOnceForAnOrderThatIsSentTwice(t *testing.T) {
	slow.Only(t)
	t.Parallel()
	var out transcript
	if err := run(t.Context(), &out); err != nil {
		t.Fatalf("%v\n%s", err, &out)
	}
	for _, line := range []string{"server charges", `charges for "alice: 2 tea"`, "alice bought: 2 tea, receipt 1\n", "not paid: the card is declined\n"} {
		if strings.Count(out.String(), line) != 1 {
			t.Errorf("%q is not there once:\n%s", line, &out)
		}
	}
}
