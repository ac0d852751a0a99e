package pipeline

import (
	"bytes"
	"errors"
	"io"
	"reflect"
	"testing"

	"meridian/internal/protocol/grid"
	"meridian/internal/protocol/outcome"
	"meridian/internal/protocol/wire"
)

func sampleCall(tag uint64, bodyBytes int) Call {
	return Call{Tag: tag, Address: []byte("a"), Method: []byte("m"), Session: []byte("s"),
		Number: tag + 1, Received: tag, FirstSent: 1e12, Timeout: 5, Body: bytes.Repeat([]byte{7}, bodyBytes)}
}

func TestABatchOfAnySizeIsReadBack(t *testing.T) {
	var batch Batch
	var stream bytes.Buffer
	var want, got []Call
	for tag, size := range []int{0, 1, frameBytes - 100, grid.MaxBodyBytes, grid.MaxBodyBytes, 9} {
		want = append(want, sampleCall(uint64(tag), size))
		batch.AddCall(&want[tag])
	}
	batch.Flush(&stream)
	batch.Flush(&stream) // a heartbeat
	for {
		frame, err := ReadFrame(&stream)
		if err == io.EOF {
			break
		} else if err != nil {
			t.Fatal(err)
		}
		for r := wire.Read(frame); r.More(); {
			var c Call
			c.Read(&r)
			got = append(got, c)
		}
	}
	if !reflect.DeepEqual(got, want) {
		t.Fatalf("read %d calls that differ from the %d written", len(got), len(want))
	}
}

func TestEveryFlippedBitIsNoticed(t *testing.T) {
	var batch Batch
	var stream bytes.Buffer
	batch.AddOutcome(&Outcome{Tag: 1, Code: outcome.Rejected, Body: []byte("why")})
	batch.Flush(&stream)
	for bit := range 8 * stream.Len() {
		damaged := bytes.Clone(stream.Bytes())
		damaged[bit/8] ^= 1 << (bit % 8)
		if _, err := ReadFrame(bytes.NewReader(damaged)); !errors.Is(err, ErrDamaged) && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Fatalf("bit %d: %v", bit, err)
		}
	}
}

func FuzzDecode(f *testing.F) {
	c := sampleCall(3, 10)
	f.Add(c.Append(nil))
	f.Add((&Outcome{Tag: 1, Code: outcome.Busy}).Append(nil))
	f.Add(make([]byte, headerBytes))
	f.Fuzz(func(t *testing.T, data []byte) {
		ReadFrame(bytes.NewReader(data))
		var c, again Call
		r := wire.Read(data)
		if c.Read(&r); r.Err() == nil {
			CheckTarget(c.Address, c.Method, len(c.Body))
			c.CheckIdentity()
			r = wire.Read(c.Append(nil))
			if again.Read(&r); !bytes.Equal(again.Append(nil), c.Append(nil)) {
				t.Fatalf("%+v became %+v", c, again)
			}
		}
		var o Outcome
		r = wire.Read(data)
		if o.Read(&r); o.Code.Kind() == "" {
			t.Fatalf("code %d has no kind", o.Code)
		}
	})
}
