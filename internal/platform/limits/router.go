package limits

// Router limits a gateway's search for owners and leaders, and its resends.
type Router struct {
	// TickEvery is the time between ticks while there is work. All timeouts are this coarse.
	TickEvery Duration `default:"25ms" draw:"2ms..100ms"`
	// SurveyEvery is how often every group is probed, with or without work.
	SurveyEvery Duration `default:"1s" draw:"50ms..2s"`
	// Silence is that of a leader that has work, after which its group is probed.
	Silence Duration `default:"100ms" draw:"1ms..500ms"`
	// LongSilence is that after which it is sent nothing more, so that new calls can be cleanly refused. It must
	// outlast Silence and a probe.
	LongSilence Duration `default:"3s" draw:"1s.."`
	// ProbeEvery is the time between probes of one group.
	ProbeEvery Duration `default:"50ms" draw:"5ms..200ms"`
	// CheckPathEvery is the time between probes of a leader that has work and is answering.
	CheckPathEvery Duration `default:"500ms" draw:"20ms.."`
	// RelayAfter is how long a leader may leave probes unanswered before relays are tried. A change of path resends
	// all of the group's calls, so it should outlast the pauses of a busy leader.
	RelayAfter Duration `default:"1s" draw:"20ms.."`
	// LongestRoundTrip bounds the measured round trip to a leader, which is added to the timeouts for its group.
	LongestRoundTrip Duration `default:"1s" draw:"1us.."`

	// Calls.

	// FirstResend is the wait before a call that has had no answer is sent again, with no other sign of loss.
	FirstResend Duration `default:"1s" draw:"20ms.."`
	// LastResend is what that wait doubles to.
	LastResend Duration `default:"4s" draw:"100ms.."`
	// TakenResend is the wait before a call is sent again that the service has taken, and whose outcome has not come,
	// if there is no sign that any answer was lost.
	TakenResend Duration `default:"8s" draw:"100ms.."`
	// FramePause is how long a router pauses after a frame of calls unless the group answers, for each gateway.
	FramePause Duration `default:"2ms" draw:"1us.."`
	// MaxFramePause is the most that this comes to.
	MaxFramePause Duration `default:"20ms" draw:"1us.."`
	// BriskAnswers is the most answers, for all gateways, of an entry that counts as small. Frames don't pause while those are frequent.
	BriskAnswers Count `default:"8" draw:"1..64"`
	// BriskMemory is for about how long such entries, or their absence, are remembered.
	BriskMemory Duration `default:"16ms" draw:"1us..1s"`
	// FrameBytes is the size at which a frame of calls is closed.
	FrameBytes Bytes `default:"256KiB" draw:"1B.."`
	// LargeCallsBytes is how many bytes of calls above Replica.SmallCallBytes may be on their way to one group.
	LargeCallsBytes Bytes `default:"4MiB" draw:"1B.."`
	// FirstLargeCallsBytes is how many may be, beyond as many as that group has lately answered.
	FirstLargeCallsBytes Bytes `default:"256KiB" draw:"1B.."`
	// MaxOpen is how many attempts are remembered for a call that is kept going by one resend after another.
	MaxOpen Count `default:"64" draw:"1.."`
	// ClosingSlack is how much longer than Client.MaxGapWait a refused call waits for its other attempts to be turned
	// away too.
	ClosingSlack Duration `default:"1s" draw:"1ms.."`
	// MaxSpareCalls is how many finished calls are kept for reuse, and of how many sessions in one OverloadMemory a timeout is remembered.
	MaxSpareCalls Count `default:"16384" draw:"1.."`
	// MaxSparePayload is the largest buffer that is kept with one.
	MaxSparePayload Bytes `default:"2KiB" draw:"1B.."`

	// Services that have too much to do.

	// QueueTarget is the wait in a service's queue above which its calls are held at the gateway.
	QueueTarget Duration `default:"100ms" draw:"1ms..500ms"`
	// FirstWindow is a service's window after a long outage. A group's refusals shrink none below this: they may be
	// for one session only, whose call must not hold up all others.
	FirstWindow Count `default:"16" draw:"1.."`
	// LongestPause is the most time for which nothing is sent after such a refusal.
	LongestPause Duration `default:"800ms" draw:"5ms.."`
	// MaxOvertaken is how many missing numbers just below an accepted call are never refused at the gateway.
	MaxOvertaken Count `default:"1024" draw:"1.."`
	// OldWorkRoom is how many times the room of a new call those have in an overload. With the same room they would starve in a flood.
	OldWorkRoom Count `default:"2" draw:"1.."`
	// LastChance is the time before its timeout within which a held call is no longer sent.
	LastChance Duration `default:"100ms" draw:"1ms.."`

	// Groups that have too much to do: see admission.Controller.

	// SampleEvery is the interval between samples of a long queue.
	SampleEvery Duration `default:"100ms" draw:"1ms.."`
	// DelayTarget is the wait above which a queue is long. No call to an overloaded group is held at the gateway for longer.
	DelayTarget Duration `default:"50ms" draw:"1us.."`
	// DelayTolerance is the wait up to which a queue may grow.
	DelayTolerance Duration `default:"400ms" draw:"10us.."`
	// OverloadRises is in how many intervals a long queue must rise to a new peak before it is an overload.
	OverloadRises Count `default:"3" draw:"1.."`
	// LeastRise is by how many calls a new peak must be above the last, beside an eighth of that.
	LeastRise Count `default:"4" draw:"1.."`
	// StandingWait is the wait above which a queue must shrink, and is reported.
	StandingWait Duration `default:"5s" draw:"20ms.."`
	// OverloadLinger is how long a group counts as overloaded after the last refusal.
	OverloadLinger Duration `default:"1s" draw:"10ms..10s"`
	// OverloadMemory is for how long after an overload the next is recognized sooner.
	OverloadMemory Duration `default:"10s" draw:"10ms.."`
	// SlowSpell is for how long a queue may grow because calls end more slowly than they have been shown to.
	SlowSpell Duration `default:"5s" draw:"1ms.."`
	// PiledCalls is how many calls a gateway must have open, apart from long polls, before it refuses any for a strained group.
	PiledCalls Count `default:"2048" draw:"1.."`
	// SparedCalls is how many calls to quiet services are let in at once, in spite of a strained group's log.
	SparedCalls Count `default:"20" draw:"1.."`
	// WarmUp is for how long it may grow because traffic has risen, if most of that is being carried.
	WarmUp Duration `default:"1300ms" draw:"1ms.."`

	// Questions.

	// FirstAskAgain is the wait before a question is asked again. It is short because few questions cost a log entry.
	FirstAskAgain Duration `default:"250ms" draw:"5ms.."`
	// LookupTimeout is the wait for one group's table, after which others are asked.
	LookupTimeout Duration `default:"300ms" draw:"50ms..1s"`
	// LookupAgain is the least time between lookups of one service.
	LookupAgain Duration `default:"500ms" draw:"1ms..1s"`
	// LookupAddresses is how many addresses one question has.
	LookupAddresses Count `default:"1024" draw:"1.."`
	// MaxLookups is how many run at once. Addresses that have to wait make larger batches.
	MaxLookups Count `default:"16" draw:"1.."`
}
