package main

import (
	"cmp"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"
)

// longSeconds is the time from which a test is worth listing. The others start last, in the order of their source.
const longSeconds = 30

// times are the seconds that the long tests took, by package and name. They decide only the order, so they may be out of date.
type times map[string]int

func readTimes(path string) (times, error) {
	all := times{}
	if path == "" {
		return all, nil
	}
	text, err := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line == "" {
			continue
		}
		var seconds int
		var pkg, name string
		if _, err := fmt.Sscan(line, &seconds, &pkg, &name); err != nil {
			return nil, fmt.Errorf("%s: %q is not seconds, a package and a test", path, line)
		}
		all[pkg+" "+name] = seconds
	}
	return all, err
}

func (all times) longestFirst(tests []test) {
	slices.SortStableFunc(tests, func(a, b test) int { return all[b.String()] - all[a.String()] })
}

// update writes the file anew, with the times of the tests that have passed.
func (all times) update(path string, results []result) error {
	for _, r := range results {
		if r.verdict == passed {
			all[r.test.String()] = int(r.took.Seconds())
		}
	}
	var text []byte
	for _, name := range slices.SortedFunc(maps.Keys(all), func(a, b string) int { return cmp.Or(all[b]-all[a], cmp.Compare(a, b)) }) {
		if all[name] >= longSeconds {
			text = fmt.Appendln(text, all[name], name)
		}
	}
	return os.WriteFile(path, text, 0o644)
}
