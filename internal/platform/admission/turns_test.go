package admission

import "testing"

func TestHoldersTakeTurnsUnlessTheyArePaused(t *testing.T) {
	var turns Turns[byte, string]
	expect := func(want string, pushed ...string) {
		t.Helper()
		for _, item := range pushed {
			turns.Push(item[0], item)
		}
		got := ""
		for turns.Front() != nil {
			got += turns.Pop()
		}
		if got != want {
			t.Errorf("got %s, want %s", got, want)
		}
	}
	expect("a1b1c1a2b2a3", "a1", "a2", "a3", "b1", "b2", "c1")
	turns.Pause('a')
	expect("b1", "a1", "a2", "b1")
	turns.Push('c', "c1")
	turns.Trim(func(item *string) bool { return (*item)[1] == '1' })
	turns.Resume('a')
	if expect("a2"); !turns.Idle() || turns.Len() != 0 {
		t.Errorf("it has kept %+v", turns)
	}
}
