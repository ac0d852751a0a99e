package transfer

import (
	"slices"
	"testing"

	"meridian/internal/platform/limits"
)

func TestAnAccountsExportsLeaveImagesForOthers(t *testing.T) {
	s := &Server{Limits: &limits.Default().Transfer}
	var got []int
	for _, account := range []string{"acme", "zeta", "c", "d", "e"} {
		before := len(s.images)
		for name := uint64(before + 1); len(s.images) < s.Limits.MaxImages.Get() && s.MayPin(name, account); name++ {
			s.images = append(s.images, &image{readers: []exportReader{{name, account}}})
		}
		got = append(got, len(s.images)-before)
	}
	if !slices.Equal(got, []int{6, 3, 2, 1, 0}) || !s.MayPin(99, "") || !s.MayPin(1, "acme") {
		t.Errorf("the tenants have %v images; an operator may begin: %t; a question may be repeated: %t", got, s.MayPin(99, ""), s.MayPin(1, "acme"))
	}
}
