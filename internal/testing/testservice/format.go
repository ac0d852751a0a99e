package testservice

import "encoding/binary"

// This file is compiled into the module too, so it may import only the standard library.

// The service's methods.
const (
	MethodCall  = "c" // a Request, answered by a Receipt
	MethodDrive = "d" // steps, answered by a Result for each
	MethodQuery = "q" // a query: a Request that reads, answered by a Receipt with the position and the chain of the last call
	MethodFill  = "fill"
	MethodAudit = "audit"
)

// Damaged starts the reason of a reject that means: my state is not what I stored.
const Damaged = "damaged: "

// A Request is the start of a call's body. The rest, up to the size of the payload, is noise.
type Request struct {
	ID     uint64
	Rounds uint64   // of computing
	Write  bool     // rewrite the keys; otherwise read the only one
	Keys   []uint32 // at least one
	Onward []byte   // a step to take before replying, or nothing
}

// Append encodes r.
func (r *Request) Append(b []byte) []byte {
	writes := 0
	if r.Write {
		writes = len(r.Keys)
	}
	b = binary.LittleEndian.AppendUint64(b, r.ID)
	b = binary.AppendUvarint(b, r.Rounds)
	b = binary.AppendUvarint(b, uint64(writes))
	for _, key := range r.Keys {
		b = binary.AppendUvarint(b, uint64(key))
	}
	return appendBytes(b, r.Onward)
}

// AppendStep encodes an instruction to call a service with an encoded Request, padded to size.
func AppendStep(b []byte, address string, size int, request []byte) []byte {
	b = append(binary.AppendUvarint(b, uint64(len(address))), address...)
	return appendBytes(binary.AppendUvarint(b, uint64(size)), request)
}

// AppendDeadline gives the step that follows it a deadline, in Unix nanoseconds. It starts like a step with no address.
func AppendDeadline(b []byte, deadline int64) []byte {
	return appendWords(append(b, 0), uint64(deadline))
}

// Pad returns the body for an encoded Request. It uses buffer if that is large enough.
func Pad(buffer, request []byte, size int) []byte {
	body := sized(buffer, max(size, len(request)))
	copy(body, request)
	noise(body[len(request):], binary.LittleEndian.Uint64(request))
	return body
}

// A Receipt is the reply to a call. If the call had a step to take, that one's Result follows.
type Receipt struct {
	Position uint64 // among the calls that the service has run, from 1
	Prior    uint64 // the chain before this call
	Stamp    uint64 // of the value that it read, if it read one
}

// A Status says what became of a step. The first three are the SDK's.
type Status uint8

// The statuses.
const (
	Replied  Status = iota
	Rejected        // the body says why
	NoReply
	Refused // the caller's group did not accept the call; the body says why
)

// A Result is what became of one step.
type Result struct {
	Step   int // its place in the drive call
	Status Status
	Body   []byte
}

// maxReason bounds what a Result repeats of a reject.
const maxReason = 100

func (r Result) append(b []byte) []byte {
	if r.Status != Replied {
		r.Body = r.Body[:min(len(r.Body), maxReason)]
	}
	return appendBytes(append(binary.AppendUvarint(b, uint64(r.Step)), byte(r.Status)), r.Body)
}

// A Reader takes fields from a message. After the first that is malformed, all are zero and Bad is set.
type Reader struct {
	Rest []byte
	Bad  bool
}

// Receipt reads the reply to a Request.
func (r *Reader) Receipt(wrote bool) Receipt {
	receipt := Receipt{Position: r.uint(), Prior: r.word()}
	if !wrote {
		receipt.Stamp = r.word()
	}
	return receipt
}

// Result reads a Result.
func (r *Reader) Result() Result {
	return Result{Step: int(r.uint() & 0xffff), Status: Status(r.uint()), Body: r.bytes()}
}

// Audit reads the reply to MethodAudit.
func (r *Reader) Audit() Audit {
	return Audit{Calls: r.word(), Chain: r.word(), Keys: r.word(), Digest: r.word()}
}

func (r *Reader) uint() uint64 {
	v, n := binary.Uvarint(r.Rest)
	if n <= 0 {
		return r.fail()
	}
	r.Rest = r.Rest[n:]
	return v
}

func (r *Reader) word() uint64 {
	if len(r.Rest) < 8 {
		return r.fail()
	}
	v := binary.LittleEndian.Uint64(r.Rest)
	r.Rest = r.Rest[8:]
	return v
}

func (r *Reader) bytes() []byte {
	n := r.uint()
	if n > uint64(len(r.Rest)) {
		n = r.fail()
	}
	b := r.Rest[:n]
	r.Rest = r.Rest[n:]
	return b
}

func (r *Reader) fail() uint64 {
	r.Rest, r.Bad = nil, true
	return 0
}

func appendBytes(b, v []byte) []byte { return append(binary.AppendUvarint(b, uint64(len(v))), v...) }

func appendWords(b []byte, words ...uint64) []byte {
	for _, w := range words {
		b = binary.LittleEndian.AppendUint64(b, w)
	}
	return b
}

// FillBody is the body of MethodFill, which stores the first version of the values from one key up to
// another. The page that starts at key 0 also starts the chain.
func FillBody(v Values, from, to uint32) []byte {
	return appendWords(nil, v.Seed, uint64(v.Bytes), uint64(from), uint64(to))
}

// AuditBody is the body of MethodAudit, which reads all that is stored from one key up to another.
// A from of 0 is the start of the store, and a to of 0 its end, so no stray entry escapes.
func AuditBody(from, to uint32) []byte { return appendWords(nil, uint64(from), uint64(to)) }

// An Audit is what a service has read back.
type Audit struct {
	Calls  uint64 // that it has run
	Chain  uint64
	Keys   uint64 // in the range
	Digest uint64 // the sum of their entries' digests
}

// Values computes what one service stores. A value's version is the position of the call that wrote it,
// or 0 if none has.
type Values struct {
	Seed  uint64 // also the start of the chain
	Bytes int
}

// InstanceSeed returns the seed of the instance with a rank.
func InstanceSeed(rank uint64) uint64 { return Mix(rank + 1) }

// A stamp is the first word of a value. It looks random, and yet tells the version.
const (
	stampStep    = 0x9e3779b97f4a7c15
	stampInverse = 0xf1de83e19937733d // of stampStep, modulo 2^64
)

// Version returns the version of the value that starts with stamp, unless values are too short to tell.
func (v Values) Version(key uint32, stamp uint64) (version uint64, ok bool) {
	return (stamp - Mix(v.Seed+uint64(key))) * stampInverse, v.Bytes >= 8
}

// Value returns a version of a value. It uses buffer if that is large enough.
func (v Values) Value(buffer []byte, key uint32, version uint64) []byte {
	value := sized(buffer, v.Bytes)
	noise(value, Mix(v.Seed+uint64(key))+version*stampStep)
	return value
}

// Digest returns what an entry adds to Audit.Digest.
func Digest(key uint32, value []byte) uint64 { return Mix(Sum(value) + Mix(uint64(key))) }

// Link returns the chain after a call whose body has the given Sum.
func Link(chain, sum uint64) uint64 { return Mix(chain + sum) }

// Mix is SplitMix64's finaliser, which maps no two inputs to one output.
func Mix(z uint64) uint64 {
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

// Sum is a checksum that a change to any one word is sure to change. Replicas don't lie, so it only has
// to stand up to accidents.
func Sum(b []byte) uint64 {
	h := uint64(len(b))
	for ; len(b) >= 8; b = b[8:] {
		h = (h ^ h>>29 ^ binary.LittleEndian.Uint64(b)) * stampStep
	}
	for _, c := range b {
		h = (h ^ h>>29 ^ uint64(c)) * stampStep
	}
	return h
}

// noise fills b with bytes that don't compress, of which the first eight are x.
func noise(b []byte, x uint64) {
	for ; len(b) >= 8; b = b[8:] {
		binary.LittleEndian.PutUint64(b, x)
		x = (x^x>>29)*stampStep + 1
	}
	for i := range b {
		b[i], x = byte(x), x>>8
	}
}

func sized(buffer []byte, n int) []byte {
	if n > cap(buffer) {
		return make([]byte, n)
	}
	return buffer[:n]
}
