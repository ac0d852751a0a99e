package cli

import (
	"strings"
	"testing"
)

// P2043.
func TestARebalancingTakesNoZeroForALimitThatWasLeftOut(t *testing.T) {
	for _, flag := range []string{"--max-moves", "--max-bytes", "--hot"} {
		if err := parse([]string{"rebalance", "--apply", flag, "0"}); err == nil || !strings.Contains(err.Error(), flag+" must be above 0") {
			t.Errorf("%s 0: %v", flag, err)
		}
		if err := parse([]string{"rebalance", "--apply", flag, "1"}); err != nil {
			t.Errorf("%s 1: %v", flag, err)
		}
	}
}

// P2044.
func TestACommaInASizeIsNotDropped(t *testing.T) {
	var size sizeFlag
	if size.Set("1,5GiB") == nil {
		t.Errorf("1,5GiB is %d bytes", size)
	}
	if err := size.Set("1.5GiB"); err != nil || size != 3<<29 {
		t.Errorf("1.5GiB is %d bytes: %v", size, err)
	}
}
