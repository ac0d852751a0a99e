package meridian_test

import (
	"regexp"
	"strconv"
	"strings"
	"testing"
	"time"

	"meridian/internal/platform/limits"
	"meridian/internal/sandbox"
)

// documentedLimit matches a number, its unit and the name that follows them, as in "8 GiB<!--Host.StoredBytes-->".
var documentedLimit = regexp.MustCompile(`(\d[\d,]*)(?: (\w+))?<!--(\w+\.\w+)-->`)

var documentedUnits = map[string]int64{
	"": 1, "B": 1, "KiB": 1 << 10, "MiB": 1 << 20, "GiB": 1 << 30,
	"ms": int64(time.Millisecond), "s": int64(time.Second), "min": int64(time.Minute), "h": int64(time.Hour),
}

func TestTheLimitsPageLinksItsNumbersToTheCode(t *testing.T) {
	inCode := map[string]int64{
		"sandbox.MaxBody":    sandbox.MaxBody,
		"sandbox.MaxContext": sandbox.MaxContext,
		"sandbox.MaxFuel":    sandbox.MaxFuel,
		"sandbox.MaxKey":     sandbox.MaxKey,
		"sandbox.MaxMemory":  sandbox.MaxMemory,
		"sandbox.MaxModule":  sandbox.MaxModule,
		"sandbox.MaxName":    sandbox.MaxName,
		"sandbox.MaxValue":   sandbox.MaxValue,
	}
	for _, spec := range limits.Specs() {
		inCode[spec.Name] = spec.Default
	}
	page := readPage(t, "docs/limits.md")
	found := documentedLimit.FindAllStringSubmatch(page, -1)
	if names := strings.Count(page, "<!--") - strings.Count(page, "<!-- "); names == 0 || names != len(found) {
		t.Errorf("docs/limits.md names %d limits, of which %d follow a number", names, len(found))
	}
	for _, match := range found {
		number, _ := strconv.ParseInt(strings.ReplaceAll(match[1], ",", ""), 10, 64)
		want, exists := inCode[match[3]]
		if !exists {
			t.Errorf("docs/limits.md names %s, which is no limit", match[3])
		} else if number*documentedUnits[match[2]] != want {
			t.Errorf("docs/limits.md says %s, and the code has %d", match[0], want)
		}
	}
}
