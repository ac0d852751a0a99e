package control

import (
	"bytes"
	"testing"
)

func TestRowsThatAreEncodedApartMakeTheSameMessage(t *testing.T) {
	for _, rows := range []*Rows{{}, {Version: 300, Rows: []*Row{{}, {Service: 7, Address: "a", Module: make([]byte, 200), Access: &Access{Tenant: "t"}}}}} {
		var encoded [][]byte
		for _, row := range rows.Rows {
			encoded = append(encoded, EncodeRow(row))
		}
		got, want := EncodeRows(rows.Version, encoded), (&Message{Kind: &Message_Rows{Rows: rows}}).Encode()
		if !bytes.Equal(got, want) || IsReady(got) {
			t.Errorf("got %x, want %x", got, want)
		}
	}
	if !IsReady((&Message{Kind: &Message_Ready{Ready: new(Ready)}}).Encode()) || IsReady(nil) {
		t.Error("a Ready is not told apart")
	}
}
