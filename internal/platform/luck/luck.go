// Package luck tells what counts of random events would be without their luck.
//
// Of many services with few calls each, those that had most were mostly lucky, so a plan that moves them gets less than it has counted on.
// How much of a count is luck depends on the other counts: 8 is chance among counts of about 4, but not among zeros. So Discount fits
// the distribution of the true means to all counts, assuming no shape (empirical Bayes, after Kiefer and Wolfowitz, 1956).
// journal/plans-without-luck.md has the figures.
package luck

import "math"

const (
	// Counts are sorted into bins by their square roots, on which chance has the same spread, of 0.5, at any size.
	binWidth = 0.25
	bins     = 128 // a larger count is over 1,000, of which luck is 3%
	// reach is how many bins from its mean chance may take a count.
	reach = 10
	// rounds is how often the fit is improved.
	rounds = 40
)

func binOf(count float64) int { return int(math.Sqrt(count)/binWidth + 0.5) }

// chance is that of a count, by Poisson, relative to its chance if it were the mean.
func chance(count, mean float64) float64 {
	if count == 0 {
		return math.Exp(-mean)
	}
	return math.Exp(count - mean + count*math.Log(mean/count))
}

// Discount replaces each count with what its source may be expected to have in another such time. Their sum stays about the same.
func Discount(counts []float64) {
	var members, means [bins]float64
	for _, count := range counts {
		if b := binOf(count); b < bins {
			members[b], means[b] = members[b]+1, means[b]+count
		}
	}
	var used []int
	for b := range bins {
		if members[b] > 0 {
			used, means[b] = append(used, b), means[b]/members[b]
		} else {
			means[b] = float64(b*b) * binWidth * binWidth
		}
	}
	// A source's true mean is taken to be that of one of the bins.
	type cause struct {
		bin    int
		chance float64
	}
	var causes [bins][]cause
	var shares, expected [bins]float64
	for _, b := range used {
		for c := max(0, b-reach); c < min(bins, b+reach+1); c++ {
			causes[b], shares[c] = append(causes[b], cause{c, chance(means[b], means[c])}), 1
		}
	}
	for range rounds {
		var next [bins]float64
		for _, b := range used {
			var all, sum float64
			for _, c := range causes[b] {
				all, sum = all+shares[c.bin]*c.chance, sum+shares[c.bin]*c.chance*means[c.bin]
			}
			for _, c := range causes[b] {
				next[c.bin] += members[b] * shares[c.bin] * c.chance / all
			}
			expected[b] = sum / all
		}
		shares = next
	}
	for i, count := range counts {
		if b := binOf(count); b < bins && count == 0 {
			counts[i] = expected[b]
		} else if b < bins {
			counts[i] *= expected[b] / means[b]
		}
	}
}
