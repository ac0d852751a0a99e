package fanout

import (
	"cmp"
	"maps"
	"slices"

	"meridian/internal/protocol/control"
	"meridian/internal/protocol/events"
	"meridian/internal/protocol/grid"
)

// A topic that was read from the state after entry i of a group is stale once a later entry has a headline for it. None is missed:
//
//   - One that comes after the read's result finds the topic listed, and so does one that comes while the read is under way.
//   - One that came before the read began was of a committed entry. A query sees all of those, so that entry is not after i.
//   - The group's feed covers all entries after i, or else the topic is read again.
//
// A service that leaves its group gets a headline there. If a feed has no answer, or an incomplete one, all of its topics are read again.

// A feed keeps a question for headlines open at one group's leader.
type feed struct {
	group         grid.GroupID
	from, through uint64 // it has had those of the entries after the first, up to the second
	topics        topicSet
}

type topicSet map[*topic]struct{}

// sorted returns them in an order that a simulation can repeat.
func (s topicSet) sorted() []*topic {
	return slices.SortedFunc(maps.Keys(s), func(a, b *topic) int { return cmp.Compare(a.serial, b.serial) })
}

// disturb has them read again.
func (s topicSet) disturb() {
	for _, t := range s.sorted() {
		t.stale = true
		t.read()
	}
}

// list files a topic under its own headline, its service's or instance's, and its partition's. With "" it takes the topic out.
func (h *Hub) list(t *topic, partition string) {
	if partition == t.partition {
		return
	}
	headlines := func() []events.Headline {
		if t.partition == "" {
			return nil
		}
		return []events.Headline{events.OfTopic(t.address, []byte(t.name)), events.OfAll(t.address), events.OfAll(t.partition)}
	}
	for _, headline := range headlines() {
		if delete(h.byHeadline[headline], t); len(h.byHeadline[headline]) == 0 {
			delete(h.byHeadline, headline)
		}
	}
	t.partition = partition
	for _, headline := range headlines() {
		if h.byHeadline[headline] == nil {
			h.byHeadline[headline] = topicSet{}
		}
		h.byHeadline[headline][t] = struct{}{}
	}
}

// follow takes the group and the entry from which a topic has been read.
func (h *Hub) follow(t *topic, group grid.GroupID, index uint64) {
	f := h.feeds[group]
	if f == nil {
		f = &feed{group: group, from: index, through: index, topics: topicSet{}}
		h.feeds[group] = f
		h.ask(f)
	}
	if t.feed != f {
		h.unfollow(t)
		t.feed, f.topics[t] = f, struct{}{}
	}
	// The first read of a class's instance finds its partition.
	t.stale = t.stale || index < f.from || t.partition != h.router.PartitionOf(t.address)
}

func (h *Hub) unfollow(t *topic) {
	if t.feed != nil {
		delete(t.feed.topics, t)
		t.feed = nil
	}
}

func (h *Hub) ask(f *feed) {
	question := &control.Question{Kind: &control.Question_NewsAfter{NewsAfter: f.through}}
	h.router.Ask(f.group, question, h.limits.Patience.Use(), func(report *control.Report, _ error) {
		h.lane.Do(func() { h.takeNews(f, report.GetNews()) })
	})
}

// takeNews takes nil if there has been no answer. A new leader may be behind the feed, or a group may have gone back to old disks.
func (h *Hub) takeNews(f *feed, news *control.News) {
	if len(f.topics) == 0 || !news.GetComplete() || news.Through < f.through {
		delete(h.feeds, f.group)
		f.topics.disturb()
		return
	}
	f.through = news.Through
	h.ask(f)
	for _, headline := range news.Headlines {
		if listed := h.byHeadline[events.Headline(headline)]; listed != nil {
			listed.disturb()
		}
	}
}
