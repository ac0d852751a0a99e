package workload

import (
	"fmt"
	"testing"
)

func TestAClassIsDealtItsModules(t *testing.T) {
	text := "duration = '1s'\n[grid]\ngroups = 1\nreplicas = 1\n"
	for i, class := range []string{"count = 5\nmodules = 3", "count = 2", "count = 2\nmodules = 9", "count = 2\nmodules = 1"} {
		text += fmt.Sprintf("[[services]]\nname = 'c%d'\n%s\n", i, class)
	}
	w, err := Parse([]byte(text))
	if err != nil {
		t.Fatal(err)
	}
	var dealt []int
	for _, s := range NewPlan(w).Services {
		dealt = append(dealt, s.Module)
	}
	if got := fmt.Sprint(dealt); got != "[1 2 3 1 2 0 0 4 5 6 6]" {
		t.Errorf("the services have the modules %s", got)
	}
	if _, err := Parse([]byte(text + "[[services]]\nname = 'x'\ncount = 1\nmodules = -1")); err == nil {
		t.Error("a negative number was accepted")
	}
}
