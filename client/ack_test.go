package client

import (
	"testing"

	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/pipeline"
)

func (a attempt) reply(bytes int) {
	var batch pipeline.Batch
	batch.AddOutcome(&pipeline.Outcome{Tag: a.Tag, Code: outcome.Replied, Body: make([]byte, bytes)})
	batch.Flush(a.conn)
}

func TestALargeReplyIsAcknowledgedUntilTheServiceHasDroppedIt(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a", "b")
	a := d.next("a 0/1/0")
	d.next("b 0/2/0")
	a.reply(ackSoonBytes)
	d.next(" 0/1/1").answer(outcome.Busy)
	d.next(" 0/1/1").answer(outcome.Replied)
	ack := d.next(" 0/1/1")
	if ack.answer(outcome.Expired); !ack.IsAck() {
		t.Errorf("%+v could run", ack.Call)
	}
}

func TestAClientAcknowledgesAsItIsClosed(t *testing.T) {
	d := newDesk(t, Config{})
	d.call("a")
	d.next("a 0/1/0").reply(ackIdleBytes)
	d.ended("a")
	d.session.client.Close()
	d.next(" 0/1/1")
}
