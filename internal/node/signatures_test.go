package node

import (
	"errors"
	"log/slog"
	"slices"
	"testing"

	apiv1 "meridian/api/v1"
	"meridian/internal/identity/pki"
	"meridian/internal/identity/topology"
	"meridian/internal/protocol/grid"
)

func TestOnlySignedWordEndsANode(t *testing.T) {
	check := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	newAuthority := func() *pki.Authority {
		encoded, err := pki.NewAuthority()
		check(err)
		a, err := pki.ParseAuthority(encoded)
		check(err)
		return a
	}
	vouched := func(a *pki.Authority, m topology.Member) topology.Member {
		m, err := a.Vouch(m)
		check(err)
		return m
	}
	ours, foreign, self := newAuthority(), newAuthority(), member(0, 1, "a:1")
	key, err := ours.Issue(self)
	check(err)
	credentials, err := pki.ParseCredentials(ours.Certificate(), key)
	check(err)
	folder, log := topology.Folder(t.TempDir()), slog.New(slog.DiscardHandler)
	d, err := openDirectory(folder, []topology.Member{self, member(1, 2, "b:1")}, self, log)
	check(err)
	var ended error
	d.changed, d.replaced, d.authority = func() {}, func(err error) { ended = err }, credentials.CheckSignature

	successor := member(0, 2, "c:1")
	raised, moved, borrowed := vouched(ours, successor), vouched(ours, successor), successor
	raised.Generation, moved.Address, borrowed.Signature = 3, "d:1", vouched(ours, member(1, 2, "c:1")).Signature
	for _, lie := range []topology.Member{successor, vouched(foreign, successor), raised, moved, borrowed} {
		if err := d.Hear(lie); !errors.Is(err, errUnsigned) || ended != nil {
			t.Fatalf("%+v gave %v, and the node has ended with %v", lie, err, ended)
		}
	}
	stranger := topology.Member{Node: topology.Name{Group: 5}, Address: "e:1", Generation: 2}
	check(d.Hear(stranger))
	if _, known := d.Find(stranger.ID()); known {
		t.Error("it has believed in a replacement in another group")
	}

	// One that it has met can be proved to others, also after a restart.
	key, err = ours.Issue(member(1, 2, "b:1"))
	check(err)
	peer, err := pki.ParseCredentials(ours.Certificate(), key)
	check(err)
	check(d.Learn(peer.Self))
	restarted, err := openDirectory(folder, nil, self, log)
	check(err)
	if told := restarted.Replacements(0); !slices.Equal(told, []topology.Member{vouched(ours, member(1, 2, "b:1"))}) {
		t.Errorf("it would tell its peers of %+v", told)
	}
	if check(d.Hear(vouched(ours, successor))); !errors.Is(ended, errReplaced) {
		t.Errorf("a true replacement has ended it with %v", ended)
	}

	signed := func(a *pki.Authority, group grid.GroupID) []byte {
		signature, err := a.Sign(grid.RetirementStatement(group))
		check(err)
		return signature
	}
	n := &node{config: new(topology.Config), directory: d, retirees: openRetirees(folder, log)}
	if got := n.newlyRetired([]*apiv1.Group{
		{Group: 1, Retired: true}, {Group: 2, Retired: true, Signature: signed(foreign, 2)}, {Group: 3, Retired: true, Signature: signed(ours, 4)},
		{Group: 4, Retired: true, Signature: signed(ours, 4)}, {Group: 5, Signature: signed(ours, 5)},
	}); !slices.Equal(got, []grid.GroupID{4}) {
		t.Errorf("it takes the groups %v for retired", got)
	}
}
