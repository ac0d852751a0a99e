package carriers

import (
	"reflect"
	"slices"
	"testing"

	"meridian/internal/protocol/grid"
)

func node(group grid.GroupID, index uint16) grid.NodeID {
	return grid.NodeID{Group: group, Index: index}
}

func TestAParcelIsTakenOnlyFromTheNodeBeforeOnItsPath(t *testing.T) {
	for _, path := range [][]grid.NodeID{
		{node(1, 0), node(1, 2), node(5, 1), node(5, 0)},
		{node(1, 0), node(5, 1), node(5, 0)},
		{node(1, 0), node(1, 2), node(5, 0)},
		{node(1, 0), node(5, 0)},
	} {
		p := Parcel{From: node(1, 0), To: node(5, 0)}
		if slices.Contains(path, node(1, 2)) {
			p.Out = 2
		}
		if slices.Contains(path, node(5, 1)) {
			p.In = 1
		}
		all := []grid.NodeID{node(1, 0), node(1, 1), node(1, 2), node(5, 0), node(5, 1), node(5, 2), node(3, 2)}
		for _, sender := range all {
			for _, self := range all {
				at := slices.Index(path, self)
				next, valid := p.Next(sender, self, 3)
				if valid != (at > 0 && path[at-1] == sender) || valid && next != path[min(at+1, len(path)-1)] {
					t.Errorf("on %v, what %v has from %v is valid: %v, and goes to %v", path, self, sender, valid, next)
				}
			}
		}
	}
}

func TestNobodyCarriesForTheRegistryItsOwnGroupOrAReplicaThatIsNotThere(t *testing.T) {
	for _, from := range []grid.NodeID{node(grid.Registry, 0), node(grid.Gateways, 0), node(5, 2), node(1, grid.MaxReplicas)} {
		p := Parcel{From: from, Out: from.Index, In: 1, To: node(5, 0)}
		if _, valid := p.Next(node(5, 1), node(5, 0), 3); valid {
			t.Errorf("a parcel from %v is valid", from)
		}
	}
	for carrier, want := range map[uint16]bool{2: true, 3: false} { // the other group is larger than this one
		p := Parcel{From: node(1, 4), Out: 3, In: carrier, To: node(5, 0)}
		if _, valid := p.Next(node(5, carrier), node(5, 0), 3); valid != want {
			t.Errorf("a parcel by carrier %d of 3 is valid: %v", carrier, valid)
		}
	}
}

func TestBundlesKeepEachNodesParcelsInOrder(t *testing.T) {
	var b Bundles
	for _, size := range []int{1, 2 * keptBytes, 3} {
		want := map[grid.NodeID][]Parcel{}
		for i := range uint16(6) {
			p := Parcel{From: node(1, 2), To: node(3, 4), Out: 5, In: i, Stamp: 7, Echo: 8, Urgent: true, Slices: slices.Repeat([]byte{byte(i)}, size)}
			b.Add(node(1, i%2), &p)
			want[node(1, i%2)] = append(want[node(1, i%2)], p)
		}
		got := map[grid.NodeID][]Parcel{}
		for to, frame := range b.Drain {
			got[to] = slices.Collect(Parcels(frame[1:]))
		}
		if !reflect.DeepEqual(got, want) || b.Bytes != 0 {
			t.Errorf("parcels of %d bytes have changed", size)
		}
	}
}

func TestAPathWorksOnlyWhileItsStampsComeBack(t *testing.T) {
	a, b := NewLink(node(1, 0), node(2, 0), 1), NewLink(node(2, 0), node(1, 0), 1)
	a.Choose(1, 2)
	there := a.Wrap(3, nil, false)
	if b.Take(4, &there); a.Works(0) || !b.Owes() {
		t.Fatal("half a round trip has been taken for a whole one")
	}
	back := b.Wrap(5, nil, false)
	if a.Take(6, &back); back.In != 1 || !a.Works(2) || a.Works(3) {
		t.Fatalf("after %+v the link is %+v", back, a)
	}
	a.Choose(2, 7)
	if a.Take(8, &back); a.Works(0) {
		t.Fatal("an answer by the last carrier has proven the next")
	}
}

func TestCarriersKeepTheirPlaces(t *testing.T) {
	var r Roster
	for _, step := range []struct {
		followers []uint16
		improve   bool
		want      Roster
	}{
		{[]uint16{1, 2, 3, 4, 5}, false, Roster{1, 2}},
		{[]uint16{3, 2, 1, 4, 5}, true, Roster{1, 2}},
		{[]uint16{3, 4, 5, 1, 2}, false, Roster{1, 2}},
		{[]uint16{3, 4, 5, 1, 2}, true, Roster{3, 2}},
		{[]uint16{3, 4, 5, 1}, false, Roster{3, 4}},
		{[]uint16{5}, false, Roster{5}},
	} {
		if r.Review(step.followers, 2, step.improve); !slices.Equal(r, step.want) {
			t.Fatalf("of %v it has chosen %v, not %v", step.followers, r, step.want)
		}
	}
}
