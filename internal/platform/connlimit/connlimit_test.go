package connlimit

import (
	"slices"
	"testing"
)

type conn struct {
	name   int
	closed *[]int
}

func (c conn) Close() error { *c.closed = append(*c.closed, c.name); return nil }

func TestWhichConnectionGivesWay(t *testing.T) {
	for _, c := range []struct {
		states []State
		closed []int // for three newcomers, which are 4, 5 and 6
	}{
		{[]State{Idle, Busy, Unknown, Unknown}, []int{2, 3, 4}},
		{[]State{Busy, Idle, Idle, Idle}, []int{1, 2, 4}},
		{[]State{Busy, Busy, Busy, Busy}, []int{4, 5, 6}},
	} {
		var closed []int
		p := NewPool(4)
		p.Add(conn{-1, &closed}).Release()
		for i, state := range append(c.states, Unknown, Unknown, Unknown) {
			p.Add(conn{i, &closed}).Set(state)
		}
		if !slices.Equal(closed, c.closed) {
			t.Errorf("of %v, it closed %v and not %v", c.states, closed, c.closed)
		}
	}
}
