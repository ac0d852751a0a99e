package cli

import (
	"encoding/json"
	"testing"

	apiv1 "meridian/api/v1"
)

func TestRefusalsCanBeShownAsJSON(t *testing.T) {
	text, err := json.Marshal(plain(&apiv1.Refusals{PerSecond: 3, ByCause: map[string]float64{"busy": 3}}))
	if want := `{"by_cause":{"busy":3},"per_second":3}`; err != nil || string(text) != want {
		t.Errorf("got %s, want %s: %v", text, want, err)
	}
}
