package host

import (
	"testing"

	"meridian/internal/statemachine/host/fifo"
	"meridian/internal/statemachine/host/modules"
)

func pushModules(q *fifo.Queue[*service], names string) {
	for _, name := range []byte(names) {
		q.Push(&service{head: head{module: modules.Hash{name}}})
	}
}

func TestServicesOfOneModuleTakeTheirTurnsInARow(t *testing.T) {
	for before, want := range map[string]string{"": "", "a": "a", "abcbdcb": "abbbccd", "aabab": "aabba"} {
		var q fifo.Queue[*service]
		pushModules(&q, before)
		gatherByModule(&q)
		var got []byte
		for s := range q.All {
			got = append(got, s.module[0])
		}
		if string(got) != want {
			t.Errorf("%s became %s, and not %s", before, got, want)
		}
	}
}

func TestBusyModulesKeepNoOtherFromItsTurn(t *testing.T) {
	var q fifo.Queue[*service]
	pushModules(&q, "ababc")
	for range 2 * gatheredTurns {
		pushModules(&q, "aabb")
		if gatherByModule(&q); q.Pop().module[0] == 'c' {
			return
		}
	}
	t.Fatal("it never had its turn")
}
