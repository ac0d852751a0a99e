package main

import (
	"slices"
	"testing"

	"meridian/sdk/sdktest"
)

func TestARoomPublishesItsOwnMessagesWithTheirAuthors(t *testing.T) {
	g := sdktest.New()
	g.DeployClass("room", service)
	g.As("", "ann").Call("room@cats", "post", "bob\nhello")
	g.As("", "bob").Call("room@dogs", "post", "woof")
	if _, err := g.Call("room@cats", "post", ""); err == nil {
		t.Error("an empty message was taken")
	}
	if got := g.Published("room@cats", "messages"); !slices.Equal(got, []string{"ann\nbob\nhello"}) {
		t.Errorf("%q", got)
	}
}
